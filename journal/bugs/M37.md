# M37: a later command took a pushed job from its waiter

**Fixed, and the mechanism below is gone.** [One rule](../waiter-order.md) replaced it, and covers the forms that were still open. Its tests are `TestBlockedClientsAreServedAsByValkey` and `TestOnlyAWaitersKeysWaitForAScriptThatMayFeedIt`.

Found by a tester.

**How it showed.** With no fault, a client waited in `BLPOP K`. Another pipelined `EXPIRE K 60`, `RPUSH K job` and `LPOP K`. The `LPOP` got the job. `LTRIM` or `DEL` in the first place did the same.

**Cause.** A waiter is logged right behind a push, unless an entry that is not yet applied may give the key another type. Every write but a push counted as such.

**Fix.** Only a write that can create the key counts (`mayCreate` in `replica/parking.go`). An `EXPIRE` in a block no longer hides the block's push either.

**Still open** (`TestOpenBugPushBehindAScriptIsDeletedBeforeItsWaiterRuns`). The job can still be taken if the push shares a commit with a write that may create its key, such as a script, `SET` or `RENAME`.
So it can if the key had another type until that commit, or if the push's own block then trims the key.

| option | verdict |
| --- | --- |
| Log the waiter anyway | No. It would get `WRONGTYPE` where it should go on waiting |
| Have a logged waiter wait again on a wrong type | It changes what an entry does. Not built |
| Hold each removing write until earlier pushes are applied | A pipeline of such writes would pass one in each commit. Not built |

**Cost.** None is known.

**Tests.** `TestWaiterFollowsAPushBehindAWriteThatCreatesNothing`, `TestExpiryInABlockHidesNeitherAPushNorAnotherType`.
