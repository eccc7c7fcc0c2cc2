# A53: a copy of the cluster joined the live one's replication

**Found by** a tester, who started copies of the controllers' folders and of one node's on other machines, with the same secret, as in a drill. After the live node's next restart, the live
primary took the copy's acknowledgements for that node's, and up to 3,019 acknowledged increments were lost under HEALTHY.

**Cause.** A link was known by the cluster's ID and an incarnation. A copy shares the first, and its controllers give out the same numbers as the live ones.

**Fix.** A hello names the map with which its node was admitted. A copy's controllers have founded an [era](../lost-folders.md#naming-a-map) of their own, so each side refuses the other, for replication, snapshots and audits alike.
The same holds between nodes that follow controllers on old folders and nodes that don't.

**Rejected.** Comparing addresses: a cloned machine may advertise the same host name.

**Cost.** None within an era. After a founding, a link waits until both ends have the new map.

## The copy's clients

Until all of a copy's nodes had started, its map had live addresses, and sent its clients there.

**Fix.** Each founding starts a roll call in the map. A node that was admitted after the founding hides each node that has not answered: it leaves it out of `CLUSTER NODES`, shows its slots as its own,
and answers `CLUSTERDOWN` in place of `MOVED`. Backups and restores wait for such a node too. An absence keeps its first date through later foundings, or a restart of the copy's controllers would reveal everything. It starts at level 4.

| option | verdict |
| --- | --- |
| Hide when the controllers' addresses or hardware have changed | A copy under the same names, with no hardware ID, would pass |
| Blank the addresses in the map at every founding | Running nodes would refuse clients after a restart of the controllers, which must not touch the data path |
| Hide at every founding, but only on nodes that start after it | Chosen. It need not recognise a copy at all: every node of a copy starts after the copy's founding |
| Leave the slots out | Some stock clients refuse a map with a gap, and so would Tallow's own of release 0.2 |
| A mark in each node's record | A changed record gives old folders standing against a good one ([lost-folders.md](../lost-folders.md#ranking-controllers-folders)) |

**Cost.** After a whole restart, a client gets `CLUSTERDOWN` where it got a redirect to a node that had not started. A node that serves while the controllers have not heard it since their restart is hidden by any node that restarts meanwhile.

## What remains

A copy of a running machine's memory is a process that ran before the founding. A copy's node that is given the live controllers is a twin, for which see [A49](A49.md).
A rebuild of the map forgets earlier eras, so the check of links then passes a copy that was made before it. A tester lost no write that way in six runs, and [L8](L8.md) has since closed it.

**A second reader** found the first two sound, and a drill with half its nodes gave out no live address. Six runs are no argument for the third. The likely reason is that a rebuild raises every epoch by a million, so the copy's messages are stale, but that was not followed through snapshots and audits.

**Tests.** `TestNodesOfACopiedClusterGetNoLinkToTheOriginals`, `TestCopyOfAClusterSendsNoClientToTheOriginal`, `TestCopyOfAClusterGivesOutOnlyItsOwnAddresses`, `TestRestartOfTheControllersHidesNoNodeThatReports`.
The simulator's clients have no addresses, so it checks only that every roll call ends.
