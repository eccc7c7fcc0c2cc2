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

**Left.** In an upgrade, status shows the new level once the controllers have raised it. A node refuses newer commands until that map reaches it.

**Tests.** `TestClusterIsCreatedAtItsMembersLevel`, `TestAbsentControllerHoldsBackANewClusterOnlyIfKnownToBeOlder` and `TestCommandWaitsForALevelThatIsYetToBeLogged`.
