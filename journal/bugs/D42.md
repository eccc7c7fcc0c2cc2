# D42: after a refill, a compaction that never fitted made writes fail every few seconds

**Found by** a tester. On disks of 800 MiB that were 64% full, a node that had been refilled or salvaged swung between 300 and 3 MiB free, and 8 to 27% of all writes got `OOM`, under HEALTHY.

**Cause.** Staged tables hold their values, where others refer to blob files. Pebble lets a table lie above ten times its size in the next level, so one compaction rewrote most of the store. It failed at the floor, and was tried again.

**Fix.** Tables are at most a 256th of the disk, so that such a compaction fits in the reserve. Only disks under 32 GiB are affected. The tester's script then had no `OOM` in 8,000 writes, against 916.

**Test.** `TestWhatLiesBelowOneTableFitsInTheReserve` checks the bound. The symptom did not show on a store small enough for a unit test.
