# Reads of healthy partitions were refused at each timeout of another

**Found by** a tester who checked records of requests against the promises (a model).

**How it showed.** One connection that never paused sent reads to a healthy partition, and writes to one that was down. A few dozen reads were refused every two seconds.

**Cause.** Each timeout began a chain of refusals, and a drain ended that by refusing everything. The next write then timed out again.

**Fix.** No drain begins while the partition is down. A node goes by its map, and a gateway by a probe (`gateway/probes.go`).
One drain still follows the partition's return. No rule can avoid that: the chain ends only when every refusal has left, and those wait for the reads before them, during which more writes arrive. A node whose partition has stalled with no failover also drains as before.

**Cost.** A probe at a time for each such partition.

**Test.** `TestChainOfRefusalsSparesOtherPartitionsWhileItsOwnIsDown` and `TestPartitionCountsAsDownUntilItAnswersAProbe`.
