# F6: old folders on most controllers can lose history

Found by a review, and again by the simulator. [F6-log.md](F6-log.md) has the part about the log.

**Mostly fixed** with A3: controllers on old folders stop at the first word from any node that has seen a later map, and rebuild the map from the nodes.

**What is left can be closed only by refusing ordinary failovers.** Let backups b and c be cut off while their primary a moves the partition on to d and takes writes. Then a and d die, most controllers are put back to
before the cut, and b and c are heard again. Every process that runs is exactly as it would be had a died at the moment of the cut. That is the ordinary loss of one primary, which must fail over, so this does too.

A review found that no folder need be rolled back: one controller that was down, and two empty ones, do the same. One current folder is always enough to prevent it.

| cure | cost |
| --- | --- |
| Wait for every node after each founding | No failover follows a restart of the controllers while any node is down |
| Change no partition until its primary and a backup have been heard since the founding | A primary that dies while the controllers are down is never replaced without an operator. `TestAllControllersDieAndRestart` requires that it is |
| The same, only when most folders are empty | It covers only that form, and one good folder would no longer be enough with a node missing, which is the cure for [A3](A3.md) |

None was built.

**Test.** `TestOpenBugOldControllersMeetNoWitness`, which is expected to fail.
