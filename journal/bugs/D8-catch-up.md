# D8: catching up on large values passes the memory budget

**Found by** an earlier check (`catch_up_of_large_values`): a sound primary reached 700 MiB of 512 while a returning node caught up on values of 16 MiB.
The window set aside 256 KiB for a read of the log, which always returns a whole entry, so sixteen partitions read and queued theirs at once.

**Fix.** The log's index keeps the longest record of each run, and a read sets aside at least that. The reads with which replicas apply their own backlog had the same mistake, for up to 128 at once.

**Cost:** four bytes for each run in the index. Partitions with huge entries catch up one at a time on a link.

**Tests:** `TestReadsOfHugeEntriesAreRationedByTheirSize` and `TestLongestBoundsTheEntriesOfOnePartition`. In the case, the primary now peaks at 210 MiB.
