# Each connection was shown another edge

**Found by** a tester of the clients (a model).

**How it showed.** With edges open and no fault, ioredis committed about 10 of 12 watched blocks over another client's write. GLIDE found no majority among its seeds, and its recipe failed after 30 s.

**Cause.** A node dealt edges in turn to a host's connections. ioredis sent `WATCH` to the edge in a `MOVED`, fetched the slots on a new connection, and sent the block to the edge that it was shown there.

**Fix.** The edge is [a function of the map and the host](../one-table.md). The turns, the seats and the count of each host's connections are gone.

**Cost.** One host uses one edge.

**Tests.** `TestEveryConnectionOfAHostHasOneEdgeForAPartition`, `TestAllNodesShowAHostOneEdgeAndHostsUseThemAll`, and `TestStockClusterClientKeepsItsWatch` with the real libraries.
