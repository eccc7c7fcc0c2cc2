# U24: leaving the core made some scripts a hundred times slower

Found by a tester of the fix for [U5](U5.md), and never released. Beneath 450 frames with closures, a runaway loop held its partition for 37 s, where 0.3 took 1.9 s. Beside another partition's script, a loop of 0.1 s took 14 s.

**Cause.** With about 300 open upvalues, a script [left the core](../script-meter.md) for every batch of 512 steps, in case it made a costly closure. Each return waited for the turns of other calls. A table with 8 MiB of long keys had the same effect.

**Fix.** A script leaves for that reason only if its largest closure would take about a millisecond. And one that has left stays away until it has done a turn's work, or needs its host for more than counting. No charge changes.

**Cost.** A cancellation may wait about a millisecond longer.

**Test.** `TestScriptLeavesTheCoreOnlyForMuchWork`.
