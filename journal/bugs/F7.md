# F7: versions fell after a restore, a forced recovery and another restore

**Found by** a review of the manual, which admitted it. No version was used twice, but a client that keeps the highest that it has seen would ignore new data.

**Cause.** A restore takes versions to the time in microseconds. A forced recovery added 2⁴⁸ to that, which is nine years, and a restore of an earlier backup cannot know of it.

**Fix.** From feature level 2 on, a new generation takes versions no further than the partition's time. That is above every lost entry's version, since no partition
applies a million entries a second. If versions were already ahead of the time, or the time has not moved, it leaps as before. A cluster that was never
restored is below the time until its seventh generation, so nothing there depends on clocks. A restore no longer adds the generation on top of the time.

**What would not do.** A smaller leap. Any fixed one must exceed the entries that can be lost, and a restore that comes sooner than that many microseconds is again below it.

**Not covered.** Versions that are already ahead of the time, from release 0.1 or from wrong clocks, stay ahead. A backup from before a forced recovery of such a cluster still restores lower.

**Test.** `TestForcedRecoveryLeavesVersionsThatALaterRestorePasses`.
