# M24: many blocks across slots were refused beside a busy queue

**Partly undone.** From level 7 the pops of a stack still share the commit of their entries, but each [waits for that of the last verdict](../pops-one-at-a-time.md#cost).

Found by a tester of [M18](M18.md).

**How it showed.** 40 workers ran `BLPOP` on one list, while 30 clients each repeated a block with an `RPUSH` or `LREM` on it and an `INCR` in another slot. With no fault, 2 to 8% of the blocks got `TRYAGAIN` or `CLUSTERDOWN`.

**Cause.** A step could pass the [provisional pops](../provisional-pops.md) only after 100 ms, and then stayed behind every woken waiter. Its block kept the counter locked meanwhile, so all other blocks waited too.

**Fix.** A step leaves the line at once, unless it may remove what was pushed for a waiter. So do reads and pushes. Prepares still alternate with the pops.

One run of each, side by side on a busy machine, with data in memory. None was refused in these.

| 30 clients, 6 s | 0.3.0 | before | after |
| --- | --- | --- | --- |
| Blocks with `RPUSH`, and the slowest | 879, 0.66 s | 127, 2.29 s | 658, 0.61 s |
| With `LREM` | 1,292, 0.68 s | 119, 2.76 s | 337, 1.59 s |
| Pops beside them | 8,689 and 8,584 | 1,115 and 1,218 | 743 and 456 |

On the shared disk, both builds had refusals in one load of three, while commits were slow.

**Cost.** The pops get less of the key.

**Second fix.** A key still passed one pop in each commit. With commits of about 200 ms, 40 workers got `CLUSTERDOWN`. Pops that have waited 100 ms now [share a commit](../released-replies.md), up to 64 of them, and that page has the figures.
At first 150 workers still waited for up to 5 s. The verdicts on one stack filled the log's window, which split the next. Takes that have waited now pass it.

**Tests.** `TestPopsInASlowLineShareOneCommitAtLevel6`, `TestStackedTakesRemoveWhatEachReplied`, `TestDecisionWaitsForOnlyOneStack`, `TestPopsJoinAStackOnlyUntilSomebodyWaitsForIt`.
