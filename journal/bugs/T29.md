# T29: a backup lost a job whose pop was withdrawn

**Found by** a tester of the operator's tools, at 26c1c9ec.

**How it showed.** A gateway froze with a waiting `BLPOP`, a job was pushed, and the worker left. The gateway later withdrew the pop, and the cluster kept the job. A backup and an archive's instant from in between lacked it.

**Cause.** The replay ran every [provisional take](../provisional-pops.md) that was locked at the cut.

**Fix.** The replay looks past the cut for each such take's first verdict (`backup/pops.go`). A backup waits for those verdicts ([T32](T32.md)), and a restore reads up to 180 later segments. A take without a verdict there runs.

| option | why not |
| --- | --- |
| Never run a locked take | A busy key is nearly always locked. Most cuts would then miss a `GETSET` or a block whose reply had been delivered |
| Cut again until no take is locked | For the same reason, that may never be |
| Wait a second, and drop a take without a verdict | The first fix. It lost acknowledged writes ([T32](T32.md)) |
| Have the backup ask for the key | That makes the primary commit the take, and loses the job in the cluster too |

**Cost.** See [T32](T32.md).

**Tests.** `TestPopUnderWayAtACutCountsOnlyIfItIsConfirmed`, `TestFirstVerdictPastTheCutDecidesATake`.
