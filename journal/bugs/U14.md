# U14: on a small disk, writes get `OOM` with room left

**Found by** the review of c65b260.

**How it showed.** While 348 MiB were loaded at about 20 MiB/s onto a disk of 600 MiB, 59 writes got `OOM`. Two seconds after the load, 183 MiB were free.

**Cause.** The log is trimmed only to what a flush has made durable, and flushes came by the clock, ten seconds apart. Until then each change is on the disk twice. The log had 190 MiB at the refusal, with `--keep-log 4MiB`.

**Fix.** The store flushes as soon as the changes since the last flush take a quarter of the space that is left for growth (`logCrowdsDisk` in `data/records`). The same load, run beside the first, ended with 73 MiB of log and 150 MiB free, and nothing was refused. That is one run of each.

**Cost.** More flushes, only on a disk that the present rate would fill in about half a minute.

**Not explained.** The few timeouts with several nodes on one small disk were not reproduced. Nor was a cluster that stayed `DEGRADED` after its disks had room again:
after 40 s of refused snapshots, and after all three nodes had exited for want of space, it was healthy within 6 s.

**Left as it is.** The log that `--keep-log` keeps does not give way to clients' writes, so that a restore has room for all that they stored.

**Test.** `TestChangesThatCrowdTheDiskAreFlushedEarly`.
