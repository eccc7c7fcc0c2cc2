# U8: restored controllers waited for a lost disk

**Found by** the review of c65b260. The controllers' folders were put back from copies, and a primary lost its disk. Its partitions never failed over, though both backups ran on.

**Cause.** R15 took only the primary's own disk as proof that a partition had not gone on elsewhere.

**Fix.** The word of all other machines is proof too. [Doubting every founding](../census.md) has the argument, the cost, and why [F6](F6.md) stays closed.

**Tests.** The scenarios `restored_controllers_do_without_the_primarys_disk` and `replica_that_joined_the_set_unseen_is_asked`.
`TestControllersOnMostlyEmptyFoldersWaitForThePrimary` and `operator_does_without_the_witnesses` required the wait with one node missing. They now require it with two.
