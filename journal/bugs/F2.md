# F2: a walk node by node missed a partition that changed hands

**Found by** a review of the manual, and shown by the review of c65b260: one move hid 130 of 1,000 keys from a scan. **Fixed for walks of bounded length.**

**Cause.** A client walks B, a partition moves from A to B, and the client walks A. A answered only for what it owned by then.

**Fix** (`server/tenure.go`). A node notes at each map which partitions it has gained and lost, and takes every walk to have begun a while ago.

- `SCAN` may repeat keys. So for 10 minutes it also reads the lost partitions, at their new primaries (`node/scans.go`, from level 5).
- `KEYS` and `DBSIZE` may not, and a `FLUSHALL` should not empty another node. They get `ERR` for 15 s after any change. After `TRYAGAIN`, a client would repeat one node's turn and keep the others' stale answers.
- A restart is compared with the folder's map. That is saved with the times of earlier losses (`node/savedmap.go`). A node that led nothing by that map has handed over, and counts all its replicas as lost. One that has lost its folder counts every partition.

A cursor carries a tag of 7 bits, and gets `CLUSTERDOWN` once any partition has changed hands, even between two other nodes. So a scan of any length gets an error if it has a cursor open at the move.
GLIDE then scans again the slots that it has not covered, which it tells by `cluster_my_epoch`. With `ERR`, as in 0.4, it lost the whole scan.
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

## Is there an exact rule without timers?

Not for walks node by node. Suppose that partition P moves from A to B, and A then gets `DBSIZE` on a new connection. Either its client has counted B before the move, and A must count P, or it will count B next, and A must not. A receives the same bytes in both runs, however much later that is, and so does B. So A is wrong in one run, or refuses in both, for ever.
The only way out is that no partition ever changes the node that answers for it. Hence a bound on the walk's length is needed, and the timers are that bound.

| rule without timers, judged by reasoning | why it is weaker |
| --- | --- |
| Refuse a connection's walk once, if the node's partitions have changed since it opened or last walked | Clients open each node's connection at its turn, so their walks would miss keys again. And a pooled connection would be refused days after a move |
| The same for each host | One program uses up the refusal of another |
| A fixed share of partitions for each node, fetched from their primaries | Exact through moves. But shares change when a node dies or returns, which is when most partitions move |
| `SCAN` covers all that the node has ever led | Exact, but after one rolling restart every scan returns each key about three times, for ever |

**Tests.** `TestWalkMissesNoPartitionThatMovesBetweenTwoNodesTurns`, `TestWalkNoticesAPartitionThatCameAndWent`, `TestWalkNoticesAPartitionThatLeftDuringARestart`, `TestWalkNoticesAPartitionThatLeftBeforeARestart`, `TestSavedMapKeepsThePartitionsThatTheNodeHasLost`,
`TestScanFailsOnceAPartitionHasMovedBetweenOtherNodes`, and on real processes `TestScanNodeByNodeFindsAPartitionThatMovesToANodeThatIsDone`. `TestOpenBugLongWalkMissesAPartitionThatMoves` shows what remains.

## Second reader

**The proof overlooks the address.** A gets the same bytes in both runs only if the client reaches it at the same port. If `CLUSTER SLOTS` named another port for each assignment of partitions, the port would say which map a walk goes by.
A node could then answer for its share of that map, or refuse, with no timer. This needs a range of open ports, and a client that fetches the slots in mid-walk must start again. It was not built, and may not be worth it. The bug is rightly still listed as open.
