# U27: a healthy new cluster served at level 2

Found by `TestCrowdsAcrossSlots`, twice, at a load average above 650. `tallow init` had returned and status showed level 5, but a block got "needs feature level 4, and the cluster is at 2".

**Causes.** The cluster was created at the oldest level and raised afterwards, which is [T31](T31.md). That fix left two ways to the same error.

1. A controller that had been silent for half a second at the creation held the level back. One that was down kept the new cluster at level 2 until its return.
2. A primary whose map had a new level refused its commands until its next step had logged it.

**Fix.** Until the cluster exists, an absent controller counts as it was last heard (`controller/level.go`). So the first map with partitions has the level, and so does each one's first entry.
A command now waits for a level that its primary is about to log.

Having `init` wait for the level would not have helped the clients that connect before it returns, and it would hang beside a dead controller.

**Cost.** An older controller that the leader has never heard is refused by the new cluster, as an older node is.

**Left.** In an upgrade, status shows the new level once the controllers have raised it. A node refuses newer commands until that map reaches it.

**Tests.** `TestAbsentControllerHoldsBackANewClusterOnlyIfKnownToBeOlder` and `TestCommandWaitsForALevelThatIsYetToBeLogged`.
