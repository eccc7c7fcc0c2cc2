# A53: a copy of the cluster joined the live one's replication

**Found by** a tester, who started copies of the controllers' folders and of one node's on other machines, with the same secret, as in a drill. After the live node's next restart, the live
primary took the copy's acknowledgements for that node's, and up to 3,019 acknowledged increments were lost under HEALTHY.

**Cause.** A link was known by the cluster's ID and an incarnation. A copy shares the first, and its controllers give out the same numbers as the live ones.

**Fix.** A hello names the map with which its node was admitted. A copy's controllers have founded an [era](lost-folders.md#naming-a-map) of their own, so each side refuses the other, for replication, snapshots and audits alike.
The same holds between nodes that follow controllers on old folders and nodes that don't.

**Rejected.** Comparing addresses: a cloned machine may advertise the same host name.

**Cost.** None within an era. After a founding, a link waits until both ends have the new map.

**What is left.** Until all of a copy's nodes have started, its map has live addresses, and sends its clients there. `docs/backup.md` says to give a copy another password.

Controllers can't tell a copy from a move of themselves, after which the nodes' addresses are right. The map would have to hide each until its node reports, and every client would have to bear a node with none.

A rebuild of the map forgets earlier eras, so the check then passes a copy that was made before it. A tester lost no write that way in six runs.

**Tests.** `TestNodesOfACopiedClusterGetNoLinkToTheOriginals`, `TestOpenBugCopyOfAClusterSendsItsClientsToTheOriginal`.
