# D80: a block of over 256 stored results filled every disk

**Found by** a tester, against the fix of [D57](D57.md). One block copied 290 tiny strings, and then made 40 copies of 26 MB, with about 300 MiB free. It never replied, its partition answered nobody, and every write got `OOM`.

**Cause.** A forecast could not pause, so it scaled the average of the first 256 such commands. For the same reason it took cold keys past a call's first 256 for empty, sampled a union's sources, and missed what a block wrote after its 4,096th command.
It also saw only the first key of an `MSET`, and forecasts that rested on each other could overflow.

**Fix.** If a call names over 256 keys, or one that is not in memory, the primary surveys it before it logs it (`exec/engine/survey.go`). A survey runs like a read: it keeps the partition, pauses, and waits for the disk. It forecasts every command.

**Cost.** Such a call reads its keys' headers twice. Blocks of 2,000 tiny copies from 24 clients on a loaded machine: 61 and 78 in 5 s, against 70 and 79 before. Until the survey ends the write is not logged, so a failover ends it unrun.

**A regression,** found by a tester: a gateway's timeout ended a survey too, so a block that sorted 900,000 IDs and renamed the result got `CLUSTERDOWN` every time.
A primary that can commit now sees a survey through, as it does a logged write, unless the write takes data. A rename no longer makes a sort need one, nor does a copy whose worst case fits (`TestCopiedSortIsNotSurveyedIfItsWorstCaseFits`).

**Another.** A survey opened two boards that its block first deletes, met a limit that the write did not, and let the rest in unforecast. That now refuses the call with the limit's error, although it is legal. Doing so only on a tight disk was not enough (`TestSurveyThatMeetsALimitAdmitsNothingUnforecast`).

**Rejected.** Forecasting in steps while the call is prepared. Other writes could change its keys between the steps.

**Left open in 0.2.** A write that takes data was still refused if its survey outlasts a gateway's timeout. That ran before this fix, but the old bug could stop a partition for good.

**Not covered.** Several list rewrites in one block need room for the largest only.

**Closed** by [a grant in the log](../disk-grants.md), which replaced the survey and its tests. A write that exceeds its grant is logged again even if it has been cancelled.

**Tests.** `TestCancelledPopThatExceedsTheGrantStillRuns`, `TestWriteRunsOnlyIfWhatItStoresFits`.
