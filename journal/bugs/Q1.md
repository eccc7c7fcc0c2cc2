# Q1: a message from a block or a script is uncounted and out of order

**Open.** `PUBLISH` in `MULTI` or a script only notes its message. The primary hands that to its own relay after the commit, and replies without waiting.

- The reply is 0, since every replica must compute the same one, and only hubs know the subscribers.
- A plain `PUBLISH` of the same connection takes another way, and can arrive first. Of 300 pairs at a node, 264 did in a pipeline and 54 without one. At a gateway 7 and 3 did.

It could also die with its primary. That part [is fixed](../message-repeats.md).

**Options, none built.** Holding the block's reply until a hub has the message would keep later messages behind it, but a hung hub would then delay writes by seconds.

**Test.** `TestOpenBugABlocksMessageIsUncountedAndOvertaken`.
