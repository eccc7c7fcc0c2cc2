# A script or a ZADD passed the waiter that another had fed

Found by a tester who checked a record of clients' requests (a model). The script's half was a known issue, and the `ZADD`'s was found by reading.

**How it showed.** A worker waited with `BLPOP`, one client's script pushed, and another's took the job, in 41 to 60 tries of 60.
Two `ZADD`s of one member, beside two waiters, fed only one of them.

**Cause.** Both were [exceptions that were made for speed](../waiter-order.md): scripts of different pipelines shared a commit, and a `ZADD` went ahead of waiters that had been woken.

**Fix.** Both exceptions are deleted.

**Tests.** `TestNoScriptPassesTheWaiterThatAnotherHasFed` and `TestNoZaddPassesTheWaiterThatAnotherHasFed` replace the two tests that required the exceptions.
