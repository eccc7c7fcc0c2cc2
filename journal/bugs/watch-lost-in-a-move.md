# A move cost stock cluster clients their `WATCH`

**Found by** a tester of the clients (a model) for ioredis. For redis-py it was [already known](watch-at-a-dropped-edge.md).

**How it showed.** A partition was handed over between `WATCH` and `EXEC`. The transaction then committed over another client's acknowledged write.

**Cause.** The old primary answered `MOVED`, to the block or to the read before it. Both libraries follow that with the rest of the transaction alone. By its source, redis-py does the same after `CLUSTERDOWN`, on a new connection.

**Fix** (`front/server/watchers.go`). A node gives neither error for a slot that the connection watches. While the partition is elsewhere, or is changing hands, it relays the transaction as an edge would, so a move alone fails nothing. A call that its own core already had gets `TRYAGAIN`. A block gets nil in place of `MOVED`, unless it has a request ID, under which an earlier attempt may have run.

**Cost.** One more hop for the rest of that transaction. A client learns of the move at its next one.

**Tests.** `TestStockClusterClientKeepsItsWatch`, `TestNoRefusalSendsAWatcherToAnotherConnection` and `TestWatchedBlockWithARequestIDIsNeverToldOfAConflictInAMove`.

## What no node can prevent

A library may leave the watching connection by itself: because its node has died, or because another caller's `MOVED` or a timer has made it fetch a table in which the slot has really moved. The node that gets the block sees the same bytes as for one that was never watched. Redis Cluster has the same limit.
