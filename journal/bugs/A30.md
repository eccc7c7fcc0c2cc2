# A30: a cluster with nodes of two sizes refused its own backup

**Found by** a tester. Three nodes of 1 GiB and one of 160 MiB held a board of 87 MiB, and an identical cluster refused it with `OOM`. Nothing was lost.

**Cause.** The largest set was compared with the smallest node, since its partition might be anywhere. A live board moves to larger nodes as it grows, and a restore had no such step.

**Fix.** The check notes the largest set of each slot. A partition whose set is too large for some node is first moved, still empty, to three that can hold it.
It is pinned until the restore ends, or the balancer could take it back before it has any size. The backup is refused only if there are no such three machines.

**Guessed wrong.** The command at first set and lifted the pins itself: see [A36](A36.md).

**Test.** The last part of `TestFullBoardFitsItsTwinAndIsRefusedEarlyElsewhere`.
