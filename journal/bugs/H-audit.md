# H: fixes whose tests had never run without them

**Found by** a review. Each part of the fixes of A49 to A53, A63, D56 to D59, D62, D66, D68, D69 and E12 to E14 was taken out in turn, and the tests on its page were run.
Every fix had a test that failed. These parts had none, and now do.

| bug | part | test |
| --- | --- | --- |
| A51 | `recover` looks whether a node runs that a rebuilt map does not show as a replica | `TestRecoveryWaitsForARunningNodeThatARebuiltMapMayNotShowAsAReplica` |
| A52 | A rebuild from a node's map waits for the nodes of the controllers' own | `TestRebuildFromALaterMapWaitsForANodeThatOnlyTheControllersKnow` |
| A52 | A controller's folder shows its recoveries, and a running group does not yield to them | `TestControllersCountAForcedRecoveryOnlyAtAFounding` |
| A63 | A node takes a pop's wait from its 4 s | `TestTimeSpentInItsConnectionCountsTowardsARequestsHold` |
| A63 | The time to read a stream does not count | `TestTimeToReadAStreamDoesNotCountTowardsAPopsTime` |
| D57 | A layer counts from when it is cut | `TestLayerTakesRoomBeforePebbleHasIt` |
| D58 | Forgetting IDs starts a compaction | `TestShortDiskGetsBackTheSpaceOfForgottenRequestIDs` |
| D58 | A ration is renewed after a retention | `TestDiskThatIsRunningOutRationsRequestIDs` |
| D68 | The import goes by its rule | `TestLargeBoardsAreImportedOneAtATime` |
| E12 | `status` says that the primary may be serving | `TestAMoveFromAPrimaryThatOnlyTheControllersMissSaysWhy` |

## Tests that had changed since 3df9cb8

| test | verdict |
| --- | --- |
| `TestDiskThatIsRunningOutRationsRequestIDs` lets pops get `OOM` | Right: the old rows required [D58](D58.md), and the counts are still exact. It no longer showed that a drain can go on, so it now requires that pops and deletes pass without an ID, and with one after a retention |
| `TestPrimariesReturnInWaves` counted only the displaced partitions | **Weaker.** The balancer hands over others to make up for them. The test pauses it, and counts all again |
| `TestBrokenRulesAreCaught` gives a scripted breakage 100 seeds, not 10 | Kept. It tests the simulator. Those of 0.1.0 are still caught in 10, and two later ones need more |
| The fault tests on real processes | Nothing was loosened beyond [H](H.md), [H-movetest](H-movetest.md), [F11](F11.md) and [B24](B24.md) |
