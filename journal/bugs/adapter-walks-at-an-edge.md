# The adapters could not walk the keys beside some hot slots

**How it showed.** Once a slot that is the first of its partition had edges, an adapter's `SCAN`, `KEYS`, `DBSIZE` and `FLUSHALL` ended in `MOVED` after all their retries. That is one slot in four at 4,096 partitions. It was never released.

**Cause.** An adapter sends `TALLOW PARTITION` to the node that `CLUSTER SLOTS` names for the partition's first slot. That was an edge, which redirected it to the primary. The adapter fetched the slots again, and was shown an edge again.

**Fix.** An edge relays that command for the partition of its slot, after checking the user's permission. The adapters could have asked for another slot's node, but those of release 0.4 must go on working. Tallow's own client is still redirected, since that is how it finds a primary.

**Test.** `TestAdapterWalksAPartitionWhoseFirstSlotHasEdges`.
