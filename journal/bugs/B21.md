# B21: a stock client's walk missed a node

**Found by** a tester (`scan_misses_node_after_failback`): after a clean restart, redis-py scanned and flushed two thirds of the keys, with no error.

**Cause.** `CLUSTER SLOTS` can't name a node without slots. A client that fetched it then never walks that node, and the others answer for less once it has its partitions back.

**Fix.** A node remembers which sets of owners it has shown to whom. When a client that may lack a present owner begins a walk, it gets `CLUSTERDOWN`, which makes redis-py fetch the slots and start over (`server/walks.go`).
That also covers a node that was down, or not yet added. redis-py closes the connection on which it fetched the slots, so clients are known by host and user. Until 0.5 they were known by host and `LIB-NAME`, which left out those that gave no name.

**Rejected.** Lending an idle node one slot misroutes keys, and does nothing for a node that is down. Having each node cover the whole cluster multiplies `DBSIZE` and repeats every key.

**Cost.** A client with fresh slots can get the error in place of a stale one of its host and user. The stale one then misses keys as before, which is part of [F2](F2.md).

**Test.** `TestWalkFailsForAClientThatLacksANode`.

## Still open

A tester of the record (a model) showed that cost on real processes: a fresh client's `KEYS` used up the error, and a stale one of its host then got 225 of 300 keys. `TestOpenBugFreshClientUsesUpTheRefusalOfAStaleOne` shows it.

**No rule at fixed ports is exact.** Let a host have been shown nodes 1 and 2, and later 1, 2 and 3. In one run its stale client asks 1 and 2, and is done. In another its fresh client asks 1 and 2, and will then ask 3. Until then all nodes have received the same bytes. So 1 and 2 give the first a part of the keys, or refuse that host for ever. Only [a port for each assignment](F2.md#second-reader) would tell the two apart.

| option, judged by reasoning | why not |
| --- | --- |
| Refuse every other walk of such a host | Two walkers still take each other's turn, and one that starts again after each error never passes two such nodes |
| Allow one walk for each fetch of the slots | The fetch and the walk go to different nodes, and any client's fetch would count |
| The node that has had slots longest answers for all | After a rolling restart, a stale client lacks just that node, and gets no key at all |
| Nodes compare how many walks of a host they have served, which would also narrow [F2](F2.md) | Two clients' counts cancel, and a node that has died has no count |

## Second reader

**The conclusion holds, but two tables do not prove it.** For those two, node 1 could answer for every key and the others for none. The proof needs the tables of a rolling restart: all three nodes, and each pair of them. A node's answer can't depend on the table, and a walk of all three must give what a walk without that node gives. So each node's answer is empty, which is wrong.
That is so for `KEYS` and `DBSIZE`. `SCAN` may repeat keys, so for it an exact rule exists, and only its cost speaks against it: every node covers the whole cluster.
