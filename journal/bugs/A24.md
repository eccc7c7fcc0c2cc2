# A24: two copies of one folder superseded each other for ever

Found by a tester, who cloned a node's machine and ran both under automatic restart. They threw each other out about once a second, under HEALTHY.
With one more bad disk, acknowledged writes vanished.

**Cause.** The controllers took a registration with a known disk ID for a restart, even while the last process was still reporting.
The loss had the cause of [A5](A5.md): each twin passed for the other's intact folder.

**Fix.** While a process reports, nobody else gets its name, whatever the folder. The newcomer waits and says so in its log.
When the first one stops, the twin takes over, and counts as empty for all that it missed.

**Cost.** None for a restart whose old links have closed. After a machine's crash they have not, and the node waits until the old process has been silent for a second.

**Wrong guesses.** Equal addresses do not prove a restart either, since a clone has the same host name.

**Tests.** `TestCopyOfAFolderWaitsWhileTheOriginalRuns`, and the cases `twin_nodes_supersede_for_ever` and `twin_node_loses_writes`.
