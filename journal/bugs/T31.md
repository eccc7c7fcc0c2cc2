# T31: a new cluster refused newer commands for a moment

**Found by** three tests of the import and the restore, on a crowded machine.

**How it showed.** Right after `tallow init`, `XLEN` and `SCRIPT` got "needs feature level 4, and the cluster is at 2".

**Cause.** A cluster of three copies was created at the oldest level, and raised by the next command. Partitions could serve before they had logged that.

**Fix.** The order that creates a cluster also raises its level, as it already did for five copies.

It was also found as U27, by `TestCrowdsAcrossSlots`. A check of the fix showed two more ways to the same error.

1. A controller that had been silent for half a second at the creation held the level back. Until the cluster exists, it now counts as it was last heard (`controller/level.go`).
2. A primary whose map had a new level refused its commands until its next step had logged it. They now wait.

Having `init` wait for the level would not help the clients that connect before it returns, and it would hang beside a dead controller.

**Cost.** An older controller that the leader has never heard can't join the new cluster, just as an older node can't.

**In an upgrade**, status showed the new level as soon as the controllers had raised it, and a node refused newer commands until that map reached it.
A heartbeat now names the level of its node's map, and status shows the lowest among the nodes that are up.
A gateway asks for the level at most once a second, but only to route a script that declares no key and picks one at random. That may get the old level's error for a second longer.

**Tests.** `TestStatusFindings`, `TestClusterIsCreatedAtItsMembersLevel`, `TestAbsentControllerHoldsBackANewClusterOnlyIfKnownToBeOlder` and `TestCommandWaitsForALevelThatIsYetToBeLogged`.
