# M23: a frozen gateway's waiters took jobs when their line was long

Found by a tester of [M17](M17.md) and [M19](M19.md).

**How it showed.** 600 workers waited at one gateway, and 600 behind them at another. That one froze, and its workers left. Of 1,200 jobs that were pushed 3 s later, 536 were lost. With one worker ahead of 2,500, 355 were.

**Cause.** A long line makes its takes final, and only a provisional take was checked for a silent gateway.

**Fix.** A line leaves such a waiter provisional (`letTake`), so it is sent away like those of a short line.

**Cost.** None.

**Not tried.** A waiter that was made final, found nothing and parked again stays final for the rest of its round. By the code, it would take a job if its gateway then froze.

**Tests.** `TestLongLineMakesNoTakeFinalForASilentGateway`.
