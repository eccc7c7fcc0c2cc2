# E13: `status` said HEALTHY with the link between two backups cut

**Found by** a tester. Their primary's death would have stopped the partition, until another machine had a copy.

**Cause.** A broken link was named only once it had kept a replica out of a set, or held up a move.

**Fix.** It is a problem if both ends back up one partition.

**Test.** `TestBackupsThatCannotReachEachOtherAreNotHealthy`.
