# A34: `recover` exited 0 while partitions were stuck

**Found by** a tester. A node died while `recover` copied another partition. Nothing was lost.

**Cause and fix.** It judged by the plan that it had made at its start. It now makes another at its end, which takes a second, and fails if that has any partition.

**Test.** `TestRecoveryFailsIfAPartitionGetsStuckMeanwhile`.
