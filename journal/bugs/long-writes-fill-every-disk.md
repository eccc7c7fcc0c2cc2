# Long writes filled every disk, and the nodes could not start again

Found by a tester of the log (a model).

**How it showed.** Three nodes each had 700 MiB free, and twenty clients stored values of 30 MB. The logs grew by 500 MiB in 3 s. All nodes exited for want of space, and most exited again at each start, so no key could be deleted.

**Cause.** A grant covers what a write stores beyond its own bytes. Those were left to the reserve of 128 MiB, although they go to the log and to the store, and only the connections' buffers bounded how many were in flight.

**Fix.**

- A primary admits a write of over 16 KiB only if six times its bytes, with those of about the last second, fit in the free space of every replica. That is twice for the log and the store, and three times for the other primaries. Otherwise it waits, and then gets `OOM`.
- A node takes what its log has yet to write off the space that it tells its peers.
- The log never takes the last 4 MiB of a disk. If it starts with less, it deletes its spare files.

**Cost.** A value of 30 MB needs 180 MB free, the reserve included, and each primary takes long writes at a sixth of the free space a second. Short writes pay one comparison. The factor of three is an average: if many primaries all write to partitions that share one nearly full backup, that one can still run out.

**Tests.** `TestLongWritesAreAdmittedOnlyAsTheyFit`, `TestLogLeavesTheLastOfADisk` and `TestStartOnAFullDiskGivesUpSpareFiles`. On real disks, floods of 100 KB, 2 MB and 30 MB values each left over 135 MiB free.
