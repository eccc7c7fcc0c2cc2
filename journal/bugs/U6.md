# U6: one long call held up the large writes of other partitions

Found by the review of c65b260. On nodes of 512 MiB, a block ran `SINTERCARD` 600 times, for 14 s. Six other partitions each got a `SET` of 2 MB meanwhile, and their counters got 41 errors.

**Causes.**

1. Any call above a 256th of the cache needed the node's one permit to grow, and kept it to its end.
2. Each intersection counted a page of 128 KiB as held, and never took that back. So a block that stored nothing seemed to hold 77 MB, and took the permit too.
3. By reading: a store runs two jobs at once, each to its end. Two long stored unions held up a third partition's.

**Fix.** A call may take as much of the pool as it leaves free, and asks for the permit only beyond that (`records/callmemory.go`). The pool is an eighth of the cache that sorted sets don't use, and shrinks with that cache when the heap is short.
A finished intersection releases its pages. A job hands its turn on after about 0.2 s, if the disk has room for all jobs (`records/jobturns.go`).
The counters then waited 0.1 s at most, with no error.

| option | why not |
| --- | --- |
| A second permit | It doubles the worst case, and a second long call takes it |
| Take back a long call that holds much, and run it again later | A cancelled call drops its partition's trees, and it might never end |

**Cost.** Calls may hold up to three 32nds of the cache more than before, which cached records give up.

**Left.** Memory is finite. While one long call has the permit, another that needs more than it would leave of the pool waits for it: about a 32nd of `--memory` at best, and less beside large boards or other long calls.
A node runs one long job for each 64 MiB of memory, and two others. `TestOpenBugVeryLargeCallWaitsForALongOneThatHoldsAsMuch` is expected to fail.
Two calls at their limit, a quarter of memory, do not fit in the cache beside the largest board. So one must wait, unless a call's changes can go to the disk before it commits. That has not been tried.

**Tests.** `TestCallsOfAFewMegabytesDoNotWaitForOneThatHoldsMuch`, `TestLongBlockHoldsTheMemoryOfOnlyOneIntersection` and `TestShortJobDoesNotWaitForTheEndOfLongOnes`.
`TestOnlyOneCallAtATimeGrowsLarge` now has calls of 30 MB, since its calls of 8 MB fit in the pool.
