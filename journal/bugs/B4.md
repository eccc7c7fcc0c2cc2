# B4: `QUEUED` for another node's slot

**Found by** a tester: StackExchange.Redis and rueidis can't follow a `MOVED` that only `EXEC` gets.

**Cause.** A block was routed at `EXEC`.

**Fix.** Each command is checked against the map as it is queued. The replies of a block that came in one piece wait for its `EXEC`, and become `MOVED` if the slot has moved by then.
A client that waits for each `QUEUED` can still get `MOVED` at `EXEC`, as from Redis Cluster.

**Cost.** A client that does not follow redirects now sees `EXECABORT`. One of the node's tests did so in CI after a spurious failover, and its client now follows `MOVED`.

**Tests.** `TestBlockForAnotherNodeIsRedirectedAsItIsQueued`, `TestPipelinedBlockIsRedirectedWholeWhenItsSlotMoves`, `TestStockClientFollowsItsKeyInBlocksAndPipelines`.
