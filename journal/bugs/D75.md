# D75: one cut link had a node refilled and emptied for as long as it lasted

**Found by** a review, and reproduced on six machines in three zones with `--repair-after 3s`. One end of the cut was emptied, refilled and emptied again four times in 150 s, with handovers each time.
On four machines it was six times, and the end that was blamed was its zone's only node.

**Cause.** An empty node has no peers, so nothing showed whether its link was mended. The controllers found out by giving it its share again. All partitions whose primary could reach it were copied in full.

**Fix.**

- The controllers have both ends of a broken link stay peers (`failover/monitors.go`, `replica/monitor.go`). Their complaints go on while it is broken, and the node is given its share a grace period after they end.
- A node whose snapshots to a monitored peer failed goes on dialling it, since their link may have been made from the other side.
- A new leader of the controllers takes over such an outage without a new grace period.
- Of two ends that are otherwise alike, the one whose zone has more nodes left is emptied.
- A blamed node takes a dead one's place if no other can, and the primary can reach it. The tries used to do that.

The request travels in the answer to a report, so the map and the feature level are as they were. The same runs now empty one node once.

**Tests.** `TestALastingCutMovesReplicasOnceAndItsEndMovesThemBack` and the others of its file, the scenario `one_cut_link_moves_a_replica_once`, and `TestFailedCopiesAreReportedForAsLongAsProbesFail`.

**What failed.** The new leader first took over any complaint about an empty node. But a node that is deleting its last copy misses its peers too, and was then shunned for a minute, so `TestMoveSurvivesADeathInEachPhase` failed.
Nodes now say whether they are monitoring.

**A tester** then found that one pause of 0.6 s, a minute after the link was mended, emptied a sound node at once, and that a pause every 12 s kept an emptied one empty.
The two stay peers, and each suspicion counted as a relapse. After a quiet spell one must now last 3 s (`TestHiccupsOnAMendedLinkKeepNoNodeEmpty`).
A node of an earlier build keeps no such peer, so in a rolling upgrade a mended link counts as broken until that node has restarted.

**Cost.** Heartbeats or dials on each broken link. A restart of either end still brings one more try. So do snapshots that fail although a connection can be made, ever more seldom.
