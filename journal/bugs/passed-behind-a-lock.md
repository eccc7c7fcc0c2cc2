# A blocking pop that waited for a lock was passed by a later one

**How it showed.** `TestFrozenGatewayKeepsNoJob` failed about once in a hundred runs: the longest waiter got the second job.

**Cause.** A primary had two queues for blocking pops. One that found its key empty became a waiter. One that met a provisional pop's lock, or
a woken waiter, was held like any other request. Each queue was in order, and either could pass the other. No fault was needed.

**Fix.** A blocking pop that can't start becomes a waiter, whatever it waits for (`waitForKeys` in `serve/parking.go`). So does one that was logged
at once and must start again. And no pop joins a stack while a withdrawal in the log is about to send part of that back.

**Test.** `TestBlockingPopsAreServedInOrderWheneverTheyArrive` has workers come, leave, confirm and withdraw between any two steps. Its first version, without
withdrawals, failed 68 of 2,000 seeds. The fix passes 100,000. Making only the pops behind woken waiters into waiters left 45 failing.

**A second cause was in the tests.** `Pause` returned when it had sent `SIGSTOP`. On a busy machine the gateway then ran on for long enough
to take the jobs. It now waits until every thread has stopped, which every test that pauses a process had assumed.

**Cost.** 50 workers' `BLPOP` on a full list, through a gateway on a busy machine, in three alternating runs: 7,300, 9,300 and 7,000 a second before, and 8,100, 5,900 and 4,900 after.
With producers beside them there was no clear change. A new line of waiters must see its key idle once, which is the likely cause.
