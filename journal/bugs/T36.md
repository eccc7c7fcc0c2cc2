# T36: a running archiver stalled after a rollback

**Found by** a tester, in two runs of two. After the cluster went back to old folders and was recovered, the archiver stored no new instant, and did not exit. Status gave a notice of its lag.

**Cause.** `admin.Client` compared maps by version alone. It took a lower one for a deposed leader's, so the archiver kept asking the old primaries. Once the version had passed the old one, it applied a delta of one history to a map of the other.

**Fix.**

- The client asks each new leader for a whole map. If neither history contains the other, it gives `ErrOtherHistory`, and never adopts that map. It waits instead while the leader is halted or has heard no node, since the known map may yet be rebuilt.
- The archiver then starts again, as a new process would, and copies every partition. Backups, restores and admin commands end with that error. [T45](T45.md) narrows this.
- A command names its map in its hello, and a node of another history puts its requests off. So an archiver that has yet to hear from the controllers gets no entry or cut from the new history. Nodes of 0.3 don't check that.

A rollback that the archiver's map does not show, to folders that already had that map, was never part of this: the new primaries have higher epochs, so the positions differ.

**Cost.** A whole map for each new link to the controllers. A node that has yet to hear of a new era puts off a command that has.

**Test.** `TestRunningArchiverFollowsARollback`, to a lower and to a higher version.
