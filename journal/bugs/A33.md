# A33: `recover` went on from a replaced disk that was being refilled

**Found by** a tester, against the fix of [A15](A15.md). Both whole copies crashed while the third was being refilled. `recover` forced from that one, and 700 of 8,000 keys were left.

**Cause.** A copy outside the in-sync set was taken for empty only if a move had added it, or its log had no entry. One refilled entry made it a copy that had only fallen behind.

**Fix.** The controllers note each process that leaves a set. A copy outside it counts as whole only if its folder still holds all that this process wrote. That needs no answer, so the dry run knows it too.
After a rebuild of the map, only members of the last set that served count as whole.

**Cost.** One record for each replica that is out of sync. A replica that was already out of its set under release 0.1 may have none, and then counts as empty.

**Tests.** `TestOnlyAFolderThatWasInSyncMakesALaggard`, `TestWhatARecoverySays`.
