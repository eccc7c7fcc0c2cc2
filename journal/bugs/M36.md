# M36: a waiter was passed behind a `BLMOVE`

**Fixed, and the mechanism below is gone.** [One rule](../waiter-order.md) replaced it, and covers the forms that were still open. Its tests are `TestBlockedClientsAreServedAsByValkey` and `TestMoveThatWaitsForAVerdictIsPassedByNobody`.

Found by a tester.

**How it showed.** With no fault, `BLMOVE K D`, `BLPOP K` and `BLPOP K D` waited in that order. `RPUSH K 1 2` gave 2 to the third, and the second went on waiting. No element was lost.

**Cause.** The push had allotted its elements to the first two. Logging the move at once woke the waiter of `D`, ahead of the second, and that one took from `K`, its first key. The same happened if the second was held behind a lock.

**Fix.** All the waiters that a write feeds count as awake before the first is logged. One that shares a key with an earlier waiter that is awake, and not yet logged, queues behind the held requests (`wouldPass` in `replica/waiters.go`).
An awake waiter that will take the moved element, since it names `D` first, is counted against that element (`divert`).

| random waiters on three lists, and one push | trials in which a waiter was passed |
| --- | --- |
| Before | 59 of 2,400 |
| Without `divert` | 1 of 1,200, in a case that had been right before |
| With a `divert` that ignored earlier waiters who are asleep | 27 of 2,400 |
| Now | 0 of 2,400 |

**Still open** (`TestOpenBugWaiterInASlowLinePassesAMove`). Two waiters that are both served may get their elements in the other order.
A pop that has waited 100 ms for a lock shares it, and so passes a move. So may one pass an earlier waiter that needs a lock on another key.
A tester found a third form, which has no test: `BLMOVE a b`, `BLPOP b a` and `BLPOP a` wait, and a pipeline's `LPOP a` right behind `RPUSH a 1 2` takes the last one's element (8 of 8). What the second waiter leaves in `a` seems to be offered only after it has run.

A test of real processes had a pop lock the list, with the three waiters behind it. On a starved machine it failed in one cluster of 20, at a node and at the gateway, just as before the fix. That cause was not found.
Queueing keeps the order only while the earlier waiter meets no further obstacle. Of further starved runs two failed, both by the shared lock. The tests below force the order of events instead.

**Cost.** A waiter that queues is logged in its replica's next step. That was not measured.

**Tests.** `TestMoveWakesNobodyAheadOfAnEarlierWaiter`, `TestMoveThatWasHeldWakesNobodyAheadOfAnEarlierWaiter`.
