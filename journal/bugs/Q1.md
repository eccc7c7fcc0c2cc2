# Q1: a message from a block or a script is uncounted and out of order

**How it showed.** `PUBLISH` in `MULTI` or a script replied 0. A plain `PUBLISH` of the same connection passed it in 264 of 300 pipelined pairs at a node. The review of c65b260 showed both again.

**Cause.** Every replica must compute the same reply, and only hubs know the subscribers. The primary replied without waiting for its relay.

**Fix of the order.** The reply waits until the messages are published, for 0.75 s at most. Across slots it waits likewise for the shares that may publish as they finish. A block or script waits for its connection's unanswered `PUBLISH` commands, and for blocks and scripts with one in other slots. Waiting behind all scripts would run every pipeline of them one at a time. A search for the word missed those that build the name, so a script now counts unless its tokens prove that every command is a literal other than that. The Go client's `Pipeline` waits by the same rule, since a node's wait would hold up all its callers.

**Fix of the count.** From level 5 the primary asks the hubs before it logs a block, and the counts travel at the end of the entry, outside its identity. Patching the reply afterwards would have cost nothing, but a retry would have got another reply. A script's channels are not known before it runs, so it is [undone and briefed](../briefings.md).

**Cost.** Two trips to the hubs for a block that publishes. The first holds up its connection's later requests to that partition, for 1 s at most. If the hubs are silent that long, the count is that of those which answered, and later blocks don't wait for them ([M20](M20.md)). A script across slots replies one commit later. A pipeline that alternates `PUBLISH` with scripts, or publishes in blocks or scripts of different slots, takes a commit for each.

So does one of scripts in different slots that compute their commands' names, or whose text a Go client may not read.

A `Stream` of the Go client orders only the calls of one partition, and so their messages.

**Tests.** `TestMessagesOfBlocksAndScripts`, `TestAScriptsMessageIsNotPassedFromAnotherSlot`, `TestScriptsKnowOfSubscribers` and `TestMayPublish`.
