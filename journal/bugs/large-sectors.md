# A node exited on a disk with sectors of 16 KiB

Found by a tester of outside programs and file systems (a model).

**How it showed.** The first sync of the log failed with "invalid argument".

**Cause.** The log writes blocks of 4 KiB directly. Such a disk accepts the flag for that, and refuses each write.

**Fix.** The log asks the kernel for the alignment that direct writes need, and uses the page cache if that is over a block.

**Cost.** On such a disk a commit is a write and a sync. Blocks of the log then share a sector, so the disk must not garble a sector that it is writing as power fails.

**Test.** `TestDiskWithSectorsOverABlock`, which needs root and runs on request.
