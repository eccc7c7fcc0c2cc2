# B32: a partial return of the clocks across a restart aged keys

**Found by** a tester, against the fix of [B29](B29.md). All clocks wrongly stepped back two hours, and were followed. They were set forward by one, with a restart of all nodes. Keys with 20 minutes to live were gone.

**Cause.** No process measured that step, and the same stamps come from an hour's outage. This page used to conclude that one of the two runs must be wrong. But the kernels had measured it.

**Fix.** With the notes of [F4](F4.md), a step on the same kernels is measured, and the engine already cancels a measured return. After a reboot, a gap that is shorter than an open step back waits for `tallow clock accept`,
whose `--stopped-for` says how much of it truly passed. A gap that makes up for the whole step counts as its return, which can only make keys live longer.

Asking whenever a step back is outstanding would have made every later power cut need an operator. So three cases don't ask.

| case | why |
| --- | --- |
| The step back undid a step forward | That is a correction, the usual kind |
| An operator has accepted the clocks since | `status` asks for that as soon as the step is followed, so it need not be done during an outage |
| The gap is under five minutes | That is a plain reboot |

**What remains.** In the first and third case, and if the operator was wrong, a partial return during a reboot of all machines ages keys: by under five minutes in the third, and under a day in the others. It is then F4's remainder. So does a restart that comes before any node has noted the step back, which takes one sync.

**A second reader** found this sound: each case is a reboot with clocks under a day ahead, which the fault model states.

**Tests.** `faults.TestClocksReturnPartWayWhileAllNodesAreStopped`, `clock.TestOperatorTellsAReturnFromAnOutage`, `engine.TestMeasuredPartialReturnOfTheClocksAcrossARestartAgesNoKey`.
