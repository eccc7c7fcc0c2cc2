# A read that started again made another random pick

**Found by** a developer (a model), who ran the engine's tests with [tries that end at random steps](try-leaves-its-conduct.md). Release 0.5.0 has it.

**How it showed.** 10,000 calls of `SRANDMEMBER` or `HRANDFIELD` on 400 members had a chi-square of 700, where about 400 is fair. With every try ended at its 100th step it was 2,500.

**Cause.** A read starts again if its first try uses up its slice or needs the disk, and each run drew a seed of its own. So a pick that was slow to find, or not in memory, was given up for another. Pops and logged reads were fair, since their seed is in the log.

**Fix.** The seed is drawn once, before the first run.

**Cost.** None.

**Test.** `TestRandomPicksAreUniformAlthoughSomeStartAgain`.
