# Q1: a message from a block or a script is uncounted and out of order

**Fixed for blocks. A script's count is open.**

**How it showed.** `PUBLISH` in `MULTI` or a script replied 0. A plain `PUBLISH` of the same connection passed it in 264 of 300 pipelined pairs at a node. The review of c65b260 showed both again.

**Cause.** Every replica must compute the same reply, and only hubs know the subscribers. The primary replied without waiting for its relay.

**Fix of the order.** The reply waits until the messages are published, for 0.75 s at most. Across slots it waits likewise for the shares that may publish as they finish. A block or script waits for its connection's unanswered `PUBLISH` commands, and for blocks and scripts with one in other slots. A script has one if its text has the word, since waiting behind all would run every pipeline of scripts one at a time.

**Fix of the count.** From level 5 the primary asks the hubs before it logs a block, and the counts travel at the end of the entry, outside its identity. Patching the reply afterwards would have cost nothing, but a retry would have got another reply.

**Cost.** Two trips to the hubs for a block that publishes. The first holds up its connection's later requests to that partition, for 1 s at most. If the hubs are silent that long, the count is that of those which answered, and later blocks don't wait for them ([M20](M20.md)). A script across slots replies one commit later. A pipeline that alternates `PUBLISH` with scripts, or publishes in blocks or scripts of different slots, takes a commit for each.

**Open.**

- A script's `PUBLISH` replies 0, since its channels are not known before it runs. It could be undone and logged again with the counts, as for a disk grant. That stops the partition and logs all writes behind it twice, at every such call, and it was not built.
- Messages can change places in a pipeline if the first is from a script that builds the command's name or takes it as an argument, and the second is that of a script or block in another slot. In the Go client's pipelines, a block or script can pass any earlier message that is not in its own slot's log, since a wait would hold up all callers.

**Tests.** `TestMessagesOfBlocksAndScripts`, `TestAScriptsMessageIsNotPassedFromAnotherSlot`, `TestOpenBugMessagesOfAPipelineChangePlaces` and `TestOpenBugAScriptsMessageIsUncounted`.
