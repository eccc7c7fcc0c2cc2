# M26: a later block deleted jobs that were pushed for waiters

Found by a tester.

**How it showed.** 200 workers waited in `BLPOP`. A producer pushed 200 jobs, and then ran a block with `DEL` and `INCR`. With no fault, many workers timed out.

**Cause.** Woken waiters stand in line for [the lock](../provisional-pops.md), and only its rank in that line kept a removal behind them ([M18](M18.md)). Any block with a growing command ranked as a push.
A removal that was pipelined behind a push or a read went with that, and `FLUSHALL` held the waiters back.

**Fix.** It is a rule for starting a write, and is judged command by command (`yieldsToWaiters`). A new primary's gathered waiters use the same test. A step of a block across slots is still only ranked, since the waiters may be waiting for its own lock.

**Cost.** Such a write waits a commit for each of those waiters.

**Tests.** `TestNoWayToRemovePassesWokenWaiters`.
