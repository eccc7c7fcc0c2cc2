# B20: a gateway walked a quarter of a restored cluster

**Found by** a tester (`gateway_outlives_restored_cluster`). The cluster was rebuilt with four times the partitions. The gateway refused the new routes, but went on with the old ones, corrected by `MOVED`,
so `DBSIZE`, `KEYS`, `SCAN` and `FLUSHALL` covered the old number of partitions.

**Fix.** That of [A7](A7.md): no request reaches a node of another cluster, so each gets `CLUSTERDOWN` with the advice to restart. Following the new cluster was rejected, since a gateway can't tell it from a stranger.

**Test.** `TestNodeOfAnotherClusterGetsNoRequest`.
