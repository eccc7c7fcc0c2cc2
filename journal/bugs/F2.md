# F2: a walk node by node missed a partition that changed hands

**Found by** a review of the manual, and shown by the review of c65b260: one move hid 130 of 1,000 keys from a scan. **Fixed for walks of bounded length.**

**Cause.** A client walks B, a partition moves from A to B, and the client walks A. A answered only for what it owned by then.

**Fix** (`server/tenure.go`). A node notes at each map which partitions it has gained and lost, and takes every walk to have begun a while ago.

- `SCAN` may repeat keys. So for 10 minutes it also reads the lost partitions, at their new primaries (`node/scans.go`, from level 5).
- `KEYS` and `DBSIZE` may not, and a `FLUSHALL` should not empty another node. They get `ERR` for 15 s after any change. After `TRYAGAIN`, a client would repeat one node's turn and keep the others' stale answers.
- A restart is compared with the folder's map. That is saved with the times of earlier losses (`node/savedmap.go`). A node that led nothing by that map has handed over, and counts all its replicas as lost. One that has lost its folder counts every partition.

A cursor carries a tag of 7 bits, and fails once any partition has changed hands, even between two other nodes. So a scan of any length gets an error if it has a cursor open at the move.
[B21](B21.md) covers clients that lack a node.

**Cost.** Those refusals, which last throughout a rebalance, and repeated keys. A scan now also fails at moves that a short one would have survived. A lost partition takes a round trip for each page.

**What remains.** A longer walk that has no cursor open at the move, because it is between two nodes. Its last turn can't be told from a new walk's first, since the commands carry no version and come on any connection.
Covering lost partitions for ever would end that for `SCAN`, but in an old cluster every scan would return each key about three times.

## Can the refusals be narrowed?

| option | verdict |
| --- | --- |
| Refuse only where a partition was lost | The old owner may have had its turn before the move, so `DBSIZE` would count it twice |
| Refuse once for each client | Clients are known only by library and host, so one could use up another's refusal |
| A shorter time | It trades errors for silent misses |
| Refuse only if the move's other node served such a command in the 15 s before | Sound, and it would spare most walks after a planned move, but none after a crash. It needs a new message between nodes, and was not built |

**Tests.** `TestWalkMissesNoPartitionThatMovesBetweenTwoNodesTurns`, `TestWalkNoticesAPartitionThatCameAndWent`, `TestWalkNoticesAPartitionThatLeftDuringARestart`, `TestWalkNoticesAPartitionThatLeftBeforeARestart`, `TestSavedMapKeepsThePartitionsThatTheNodeHasLost`,
`TestScanFailsOnceAPartitionHasMovedBetweenOtherNodes`, and on real processes `TestScanNodeByNodeFindsAPartitionThatMovesToANodeThatIsDone`. `TestOpenBugLongWalkMissesAPartitionThatMoves` shows what remains.
