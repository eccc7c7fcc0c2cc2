# M18: writes timed out beside a busy queue

Found by a tester.

**How it showed.** With 40 workers on one list and no fault, scripts and an `LMOVE` across slots on that list got `CLUSTERDOWN`, and `LTRIM` took 1.5 s. Release 0.3.0 took 0.3 s at most. The machine was busy.

**Cause.** [Provisional pops](../provisional-pops.md) pass one in each commit, and only reads and pushes left their line.

**Fix.** After 100 ms any call leaves it that needs no verdict and does not block. It stays behind woken waiters, so that a `DEL` does not take what was pushed for them. Blocks across slots alternate with the pops, which they could otherwise starve. [M24](M24.md) and [M26](M26.md) have since changed these rules.

**Cost.** Such calls overtake pops. A write still waits a commit for each woken waiter, and a pop for each of up to 64 ahead of it, so commits of over 25 ms can time those out.

**Tests.** `TestWriteDoesNotWaitForAWholeLineOfTakes`, `TestBlocksPassALineOfTakesOnlyOneAtATime`, `TestWriteLeavesWokenWaitersTheirElements`.
