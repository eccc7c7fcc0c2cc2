# B21: a stock client's walk missed a node

**Found by** a tester (`scan_misses_node_after_failback`): after a clean restart, redis-py scanned and flushed two thirds of the keys, with no error.

**Cause.** `CLUSTER SLOTS` can't name a node without slots. A client that fetched it then never walks that node, and the others answer for less once it has its partitions back.

**Fix.** A node remembers which sets of owners it has shown to whom. When a client that may lack a present owner begins a walk, it gets `CLUSTERDOWN`, which makes redis-py fetch the slots and start over (`server/walks.go`).
That also covers a node that was down, or not yet added. redis-py closes the connection on which it fetched the slots, so clients are known by host and user. Until 0.5 they were known by host and `LIB-NAME`, which left out those that gave no name.

**Rejected.** Lending an idle node one slot misroutes keys, and does nothing for a node that is down. Having each node cover the whole cluster multiplies `DBSIZE` and repeats every key.

**Cost.** A client with fresh slots can get the error in place of a stale one of its host and user. The stale one then misses keys as before, which is part of [F2](F2.md).

**Test.** `TestWalkFailsForAClientThatLacksANode`.
