# Nothing compared a standby's time with its source's

**Found by** a tester of the clocks (a model), on real processes.

**How it showed.** A standby's clocks were ten days ahead. A planned switch exited 0, and every key with a week to live was gone from both regions. With clocks an hour behind, a standby that got no instant at all said `HEALTHY` and "0.0 s behind".

**Cause.** The promotion logged its own time with a step of zero, which means that the time has truly passed. The lag was one cluster's time less the other's.

**Fix.** From level 7 the standby notes its own time with each cut. It takes the cut's time if that lies between its question and the answer, so the link's delay does not count as a difference. The note leaves out the standby's steps, so a later step counts too. The lag goes by that note, and a promotion logs the difference as a step, by which no key ages.
From 5 s of difference, status fails and a planned switch is refused, since clients date their request IDs by their own clocks.

**Cost.** None that was measured.

**Tests.** `TestLagAndPromotionAllowForTheDifferenceOfTheClocks`, `TestASourceThatHasHandedOverKeepsItsOwnTime` and `TestAStandbyWhoseClocksAreAheadAgesNoKey`.

A standby that reboots with other clocks after its last instant can't measure that step, just as no cluster can.
