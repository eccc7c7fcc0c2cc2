# A script or a ZADD passed the waiter that another had fed

Found by a tester who checked a record of clients' requests (a model). The script's half was a known issue, and the `ZADD`'s was found by reading.

**How it showed.** A worker waited with `BLPOP`, one client's script pushed, and another's took the job, in 41 to 60 tries of 60.
Two `ZADD`s of one member, beside two waiters, fed only one of them.

**Cause.** Both were [exceptions that were made for speed](../waiter-order.md): scripts of different pipelines shared a commit, and a `ZADD` went ahead of waiters that had been woken.

**Fix.** Both exceptions are deleted. That alone brought back their reason: beside one idle worker, 1,982 of 2,000 pipelined scripts that fed nobody were refused.

So from level 7, where the last four writes have fed nobody, scripts share a commit behind **barriers** (`serve/barriers.go`). A barrier is an entry with the awaited keys. If the scripts just before it have filled one, it stops the log as an exceeded grant does, and the primary serves the waiters before it logs the rest again. Those 2,000 then took 0.2 s. Where scripts do feed waiters there are no barriers, since each stop would cost the whole partition a commit. There the wait for a turn counts as progress, so a node refuses nothing while the line moves. [Nor does a gateway](line-of-scripts-times-out.md), for plain writes. A faster way would serve a waiter in the entry of the script that feeds it.

**Cost.** [The table](../lone-shares.md#cost) has it. A cheaper exact way for `ZADD` would follow each member that is in the log, and was not built.

**Tests.** `TestNoScriptPassesTheWaiterThatAnotherHasFed` and `TestNoZaddPassesTheWaiterThatAnotherHasFed` replace the two tests that required the exceptions. Barriers have `serve/barriers_test.go`, `TestBarrierStopsTheLogOnlyIfAnAwaitedKeyHasJustBeenFilled` and, on real processes, `TestWaitersComeBeforeLaterScriptsAndMatches`.
