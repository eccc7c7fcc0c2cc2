# B8: clocks that ran ahead left writes refused

Found by a tester. A partition's time and its horizon of request IDs could only rise, so after the clocks were put right, writes got `IDEXPIRED` and nothing expired.

**Fix.** The correction travels in the log as an offset to a time line that never falls, and IDs carry an era. See [clocks.md](../clocks.md).

**Tests.** `TestClocksThatRanAheadArePutRight`, `TestIDsWorkAgainWhenTheClockIsPutRightAndNoneRunsTwice`, `TestBackupFromAClockAheadDoesNotPassItsErrorOn`.
