# Pipelines of a new popping script held each other up, and lost jobs

Found by a tester of the fixes to pops (a model). It came with [trials](../trials.md), and was in no release.

**How it showed.** Twelve workers each pipelined one script over six lists, in different orders. The gateway had not yet seen the script pop. A round took 3 to 5 s where 0.5.0 took 0.1 s, and ended in `CLUSTERDOWN` and `UNKNOWN`.
When the workers gave up after 1.2 s, 9 jobs were lost in three rounds.

**Cause.** A script that is not known to pop does not wait for the earlier commands of its pipeline. If it popped, its key stayed locked while its reply waited for theirs, and they waited for the locks of other pipelines.
The primary broke each such cycle after a second, by running a pop whose reply had not been written.

**Fix.** Before a primary releases such a pop, it learns whether an earlier command of that pipeline is still open (`front/pipeline/turns.go`). A gateway says so by `TALLOW DEFER`. The primary then withdraws the pop, and puts it at the end of its key's line.
The oldest command of a pipeline never gives way, so there is no cycle. The same rounds take 0.1 s.

**Cost.** Each withdrawal takes two commits, and they repeat for as long as the earlier command stalls. Calls that are dispatched after the script's first pop wait their turn in the pipeline instead.
A node of 0.5.0 refuses `TALLOW DEFER`, so the stalls remain if a gateway is upgraded before the nodes, against the changelog's order.

**Tests.** `TestPopThatIsEarlyInItsPipelineGivesWayUntilItsTurn` and `TestPipelinesOfANewScriptDoNotLoseJobsToEachOther`.
