# L14: a healthy primary answers a pipelined read with CLUSTERDOWN

**Found by** the review of c65b260.

**How it showed.** Beside blocks across slots, 66 of 67 pipelines of `INCR`, `EVAL_RO` and `GET` got `CLUSTERDOWN`, if the script read a locked key that it had not declared.

**Cause.** A read behind its connection's write goes through the log. If it met a lock there, it had to start again, but the rest of its pipeline was in the log already and would pass it. So the primary gave them all up.

**Fix.** While a script or `SORT_RO` is in the log as a read, what follows it on its connection stays out. It can then wait for the lock in its place. On a shared connection only its own run waits, and other runs no longer count as following it.

**Cost.** A pipeline that alternates writes with such reads in one partition takes a commit for each pair.

**Test.** `TestLoggedReadWaitsForALockAheadOfItsPipeline` in `internal/repl/replica`.
