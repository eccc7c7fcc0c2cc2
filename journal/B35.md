# B35: a command of several partitions gets its time anew behind a write

**Found by** a tester. It is open. A pipeline had `INCR` in a partition that failed over in 1 s, and then an `MGET` that touched one in an outage. Its replies took over 5 s, so go-redis sent it again, and the `INCR` counted twice.

**Cause.** Such a command stays in the connection's input until the earlier writes have returned, and its 4 s begin only then. That is [B5](B5.md) in another form.

**Not tried.** Counting the wait, as for a pop in [A63](A63.md). The input does not record when each command came, and `KEYS` or `FLUSHALL` behind a slow write would be left too little time.

**Test.** `TestOpenBugCommandOfSeveralPartitionsGetsItsTimeAnewBehindAWrite`.
