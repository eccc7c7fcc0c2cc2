# G4: `repair_goes_to_unreachable_node` failed once

**Found by** a run of the cases, and left unexplained. It passed 18 runs of 18 on 32 cores, so it was tried with other numbers of cores.

**Cause,** most likely [D27](D27.md): the planner looped for ever at a tie, which takes few partitions and a number of cores that is no power of two. With `GOMAXPROCS=12`, 1f9671a failed the case 3 times of 3,
with 8 to 10 of 16 partitions never repaired. With that fix it passed 3 of 3, and once each with 3, 6 and 24. How many cores the first failure had is not on record.

**Guessed wrong:** that the case's last look met a handover, in which a set has two members for a moment. Polling through 12 runs never saw a repaired partition fall short again.

**Test:** `TestEveryPlanEnds`.
