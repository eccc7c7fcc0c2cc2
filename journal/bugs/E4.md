# E4: a short audit interval left most partitions out

Found by a tester. About a tenth of the audits took place, always of the same partitions.

**Cause.** Many were started in one turn, and a node sat out all but four.

**Fix.** A primary starts them one by one and waits while its digests lag. Replicas queue up to 64, and count any that they skip.

**Cost.** A round may take longer than the interval.

**Tests.** `TestAShortAuditIntervalLeavesNoPartitionOut`, and the case `audits_skip_partitions`, in which 3,963 of 4,096 took place.
