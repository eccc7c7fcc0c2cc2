# M34: workers with a popping script stalled their partition

**Superseded in part.** A line of scripts is [no longer shortened](../pops-released-together.md) by making them final. The bound on a stack's work stays.

Found by a tester of [M24](M24.md). No release had it.

**How it showed.** 60 workers ran a script that reads 1,000 jobs and removes one. With no fault, dozens got `CLUSTERDOWN`, and an `INCR` in their slot took 4 s.

**Cause.** A [stacked take](../released-replies.md) finds its reply by running all those under it. So 64 scripts took 2,080 runs on every replica, whatever one cost. And a line of up to 64 was never shortened.

**Fix.** A lock has the work of its take, and a stack ends once its length times its work passes a bound. A script that has waited 500 ms in a line of over 8 is final.

One run of each, on a crowded machine:

| | 0.3.0 | before | the bound alone | both |
| --- | --- | --- | --- | --- |
| Scripts a second | 64 | 8 | 11 | 29 |
| Refusals | 0 | 30 | 13 | 0 |
| Slowest `INCR` | 1.2 s | 3.7 s | 0.9 s | 0.6 s |

**Cost.** Those final scripts lose their jobs after a hang-up, as in 0.3.0.

**What is left.** Replies still leave one at a time. With a script of one `LPOP`, the same workers passed 85 a second against 1,009, and two got `UNKNOWN` and were withdrawn.

**Tests.** `TestCostlyTakesFormShortStacks`.
