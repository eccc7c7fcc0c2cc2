# L12: a push or script runs although a limit stopped the write before it (open)

**Found by** the review of c65b260, from what [scripts.md](../scripts.md) and the manual admit.

**How it shows.** A pipeline writes a job's data and pushes the job, in one partition. The write gets `OOM` from a limit as it is applied, the push runs, and a worker finds no data. A script behind a script does likewise.

**Cause.** Within a partition the gateway relies on the log's order, and sends both at once. Nothing in the second entry says that it depends on the first.

**Options.** Neither was built.

| option | what it takes |
| --- | --- |
| Wait within a partition too, in `findBlocker` and `gate.stops` | The writes behind a waiting push must wait as well, so each job of a pipeline takes a commit of its own, and a long one risks its deadline. Pipelined scripts ran at a third of the speed that way |
| Log, with the push, the entries that it depends on | A new payload, and a replicated record of recent refusals, which must survive a failover and a restart behind a grant. It costs no commit, so this is the one to try |

**Test.** `TestOpenBugPushRunsBehindAWriteThatALimitStopsInItsPartition`.
