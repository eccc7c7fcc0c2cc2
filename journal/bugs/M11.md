# M11: a block that started with PUBLISH had no request ID

**Found by** the review of c65b260.

**How it showed.** Such blocks got `UNKNOWN` in any failover, and could not take `ONCE`.

**Cause.** An ID was scoped to the first command's key, and `PUBLISH` has none.

**Fix.** From level 5 it is scoped to the block's first key, and `ONCE` may wrap a leading `PUBLISH`. The gateway and the Go client don't know the level, and a refused first try would let later writes pass. So for their own IDs they put an `EXISTS` first, as the adapters do, and drop its reply. That also covers blocks that start with a connection command.

**Cost.** One more command in such a block. A block without any key still has no ID.

**Tests.** `TestABlockThatStartsWithAMessageOutlivesThePrimary` and `TestMessagesOfBlocksAndScripts`.
