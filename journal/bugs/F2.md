# F2: a walk node by node can miss a partition that changes hands

**Found by** a review of the manual, which admitted it. **Narrowed, and open.**

**Narrowed.** A node's `SCAN` cursor carries a tag for its set of partitions, and the scan fails once that set has changed. Either end of a move fails if it is in mid-scan.
The tag is a counter of 7 bits, since some clients keep cursors in a float. `KEYS`, `DBSIZE` and `FLUSHALL` already failed if a partition left while they ran. [B21](B21.md) covers clients that lack a node.

**Why the rest can't be fixed.** A client walks B, a partition moves from A to B, and the client walks A. To A, that is the first step of a walk that began after the move: the commands carry no version,
and come on a new connection. If A refused, it would have to refuse every walk for as long as one can last. If it covered the partition, `DBSIZE` would count it twice for everyone else. Redis Cluster has the same gap.
The gateway and the Go client go by partition, and have none.

**Cost.** A long scan at the nodes must start again after a failover or a move.

A client with an [adapter](../adapters.md) walks by partition, and has no such gap.

**Tests.** `TestScanFailsOnceAPartitionHasChangedHands`, and `TestOpenBugWalkMissesAPartitionThatMovesBetweenTwoNodesTurns`.
