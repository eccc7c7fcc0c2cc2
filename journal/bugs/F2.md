# F2: a walk node by node missed a partition that changed hands

**Found by** a review of the manual, and shown by the review of c65b260: one move hid 130 of 1,000 keys from a scan. **Fixed for walks of bounded length.**

**Cause.** A client walks B, a partition moves from A to B, and the client walks A. A answered only for what it owned by then.

**Fix** (`server/tenure.go`). A node notes at each map which partitions it has gained and lost, and takes every walk to have begun a while ago.

- `SCAN` may repeat keys. So for 10 minutes it also reads the lost partitions, at their new primaries (`node/scans.go`, from level 5).
- `KEYS` and `DBSIZE` may not, and a `FLUSHALL` should not empty another node. They get `ERR` for 15 s after any change. After `TRYAGAIN`, a client would repeat one node's turn and keep the others' stale answers.
- A restart is compared with the folder's map. A node that led nothing by that map has handed over or lost its folder, and counts all its replicas as lost.

As before, a cursor carries a tag of 7 bits for the node's partitions, and fails once they have changed. [B21](B21.md) covers clients that lack a node.

**Cost.** Those refusals, which last throughout a rebalance, and repeated keys. A lost partition takes a round trip for each page.

**What remains.** A longer walk. Its last turn can't be told from a new walk's first, since the commands carry no version and come on any connection. A restart also forgets what the node had lost before it.

**Tests.** `TestWalkMissesNoPartitionThatMovesBetweenTwoNodesTurns`, `TestWalkNoticesAPartitionThatCameAndWent`, `TestWalkNoticesAPartitionThatLeftDuringARestart`, and on real processes `TestScanNodeByNodeFindsAPartitionThatMovesToANodeThatIsDone`.
What remains is shown by `TestOpenBugLongWalkMissesAPartitionThatMoves` and `TestOpenBugScanMissesAPartitionWhoseSourceRestartsAfterItsMove`.
