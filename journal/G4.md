# G4: one of the node's `Long` or `Huge` tests failed once

**Found by** a run whose output was not kept, so which test failed is unknown. [G4-repair.md](G4-repair.md) has the row's other half.

**Reproduced,** or at least one such failure. In 19 runs of those tests at load averages of 250 to 880 on 32 cores, `TestHugeCommandsSetOffNoFailover` failed once, and no other did.
Its 32 MiB `SET` got `MOVED`. The controllers had replaced the primary because its backups stopped hearing from it, which took 19 ms. No answer was wrong.

**Cause,** most likely starvation. A timer sends signs of life during a long turn, but it needs a processor, and cannot run while the collector has stopped the world.
In 16 more runs with `GODEBUG=gctrace=1`, single stops lasted up to 77 ms, of the 125 ms that `--silence` allows. The primary collects twice as often as its backups.

**Unexplained.** The run that failed was not traced, so what held that primary is not proved. Nor is it known that the first failure was this one. Eight later runs, at a load average near 80, all passed.

**Changed.** Nothing: [setting starved trials aside](H.md) was weaker. Replacing a primary that is silent for that long is intended.

**A limit of that test.** With the timer turned off it still passed twice on the swamped machine, where nodes are more patient with each other. `TestSignsOfLifeDoNotWaitForATurnToEnd` is the direct check.
