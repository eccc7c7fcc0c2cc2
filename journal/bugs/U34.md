# U34, U35: one client's scripts stalled their partition

**Found by** the testers of [Q1](Q1.md)'s and [L51](L51.md)'s fixes. No release has them.

**How it showed.** 32 clients pipelined a script that returned the count of its `PUBLISH`, 20 calls deep. The table has the median time of another client's `INCR`, from one run each on a crowded machine.

| the channel is named after | at c65b260 | before | after |
| --- | --- | --- | --- |
| two arguments | 23 ms | 991 ms, and the scripts got `CLUSTERDOWN` | 57 ms |
| a counter | 100 ms | 4,184 ms, likewise | 35 ms |

And 60 clients whose scripts got `OOM` cut other writers from 2,000 a second to 35 (U35).

**Cause.** Each such call stopped the log, so a write was skipped once for every script ahead of it. A call that waited for the hubs also held up its gateway's whole connection.

**Fix.** A stop only serves to keep the script's own pipeline in order. So once a script has stopped the log, its next calls are fenced: the primary logs nothing that must follow one until it has been applied, and says so in the entry. Such an entry stops nothing. Steps and provisional takes always are fenced. A call waits for the hubs apart from its connection's other runs.

**Cost.** A pipeline of fenced calls takes a commit for each, until 32 have ended at their first run.

**Open.** Calls whose channel differs in each run still go one at a time, so 640 at once got `CLUSTERDOWN` for half of them when a commit took 30 ms, and for none at 3 ms. Release 0.3 served them all, with a count of 0. A count that goes only into the reply could be filled in after the run, but a retry must get the same one. That was not built.

**Tests.** `fences_test.go` in `internal/repl/replica`, with `TestOpenBugManyRivalsForACounterAreRefused`, and `TestFencedScriptStopsNothing`.
