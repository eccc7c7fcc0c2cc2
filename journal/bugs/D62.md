# D62: on a full disk, a large `ZPOPMIN` hung its partition

**Found by** a tester. Popping 160,000 of 1.1 million members took all three disks to 4 MiB, and never replied.

**Cause.** Such a pop writes what it keeps, as `ZREMRANGEBYRANK` does, but had no forecast. [D60](D60.md) has why deleting did not help.

**Fix.** `ZPOPMIN`, `ZPOPMAX` and `ZMPOP` are forecast, and get `OOM` if that does not fit. Smaller counts still work.

**Test.** `TestPopThatRewritesItsSortedSetNeedsRoom`.
