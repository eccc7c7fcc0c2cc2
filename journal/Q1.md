# Q1: a message from a block or a script is uncounted, out of order, and can be lost

**Open.** `PUBLISH` in `MULTI` or a script only notes its message. The primary hands that to its own relay after the commit, and replies without waiting.

- The reply is 0, since every replica must compute the same one, and only hubs know the subscribers.
- A plain `PUBLISH` of the same connection takes another way, and can arrive first. Of 300 pairs at a node, 264 did in a pipeline and 54 without one. At a gateway 7 and 3 did.
- If the primary dies before it has sent the message, the block can still commit, and nobody sends it.

**Options, none built.** Holding the block's reply until a hub has the message would keep later messages behind it, but a hung hub would then delay writes by seconds.
A new primary could send the messages of its last entries, but some would come twice.

**Tests.** `TestOpenBugABlocksMessageIsUncountedAndOvertaken` and `TestOpenBugABlocksMessageDiesWithThePrimary`.
