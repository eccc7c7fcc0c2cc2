# An adapted read without keys fails with MOVED

**Found by** a tester of the clients (a model).

**How it showed.** With go-redis in cluster mode, 19 of 30 calls of `EVAL_RO` without declared keys failed, with no fault.

**Cause.** The cluster client follows a redirect with the same command, which still has that error, and the adapter returned it.

**Fix.** The adapter clears the error before it passes the command on.

**Cost.** None.

**Test.** `TestCallsThatGoRedisChangesBetweenAttempts`.
