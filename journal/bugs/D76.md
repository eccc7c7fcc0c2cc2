# D76: a backup whose disk had hung stayed in the sets of idle partitions

**Found by** a review, and reproduced by freezing one node's file system. 20 s later status reported the disk, but counted 60 partitions of 64 as fully in sync.
When a second node was killed, the failover of 24 waited for the hung one's answer.

**Cause.** A backup counted as level if it was heard and held all that was committed. With no writes that stays true of one whose disk hangs, and of one that does not hear its primary.

**Fix.** A suspected backup is not level, so it leaves the set after 4 s, as a silent one does. In the same run no partition counted as in sync after 10 s, and no failover lacked an answer.

**Tests.** The scenarios `idle_partition_drops_a_backup_whose_disk_hangs` and `idle_partition_drops_a_backup_that_does_not_hear_it`.

**Cost.** Such a backup no longer confirms reads. If the other backup dies too, reads now stop with the writes.
