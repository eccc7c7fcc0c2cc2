# A pipeline loses its order between a hot slot and its neighbours

**Fixed for the usual case, and open for two others.**

**How it shows.** redis-py's adapter sent 800 pipelines of two `INCR`s: the first to a slot with edges, the second to another slot of the same partition. A block at the gateway read both keys meanwhile, and found the second ahead in 53 of 622 looks. Without edges it did so in none of 477.

**Cause.** A cluster client was shown an edge for the hot slot, and the primary for the rest of the partition. So the two commands go by different connections, and only one connection's order is kept. Each write still counts once, and order within a slot holds. The other adapters and stock libraries route the same way, but were not measured.

**Fix.** A client is shown its edge for the whole partition, and the primary redirects all of it (`takeDetours` in `proto/topology/edges.go`). The other slots pay a hop for that.

**Test.** `TestHotPartitionGoesToOneEdgeAndBackWhenThatDiesWithTheControllers` checks the routes.

## Two hot slots in one partition

A tester of the record (a model) showed that an adapter's pipeline lost its order there, since each slot had its own edges. The slots of a partition now [pool their edges](../one-table.md), and a host uses one for all. `TestEveryConnectionOfAHostHasOneEdgeForAPartition` shows it. An edge prepares copies only for its own slot's keys, and copies the other's once it finds them hot.

## Still open

- A primary that leads nothing else keeps one slot, or it would vanish from `CLUSTER SLOTS`, and scans would miss its keys.
- redis-py follows a `MOVED` for one slot, and fetches all slots only after five. It so keeps two nodes for a partition until it next uses the other slot, which is redirected too.

These strike only stock clients. Every adapter sends a partition's commands to the node of the first, which `TestPipelineSendsAPartitionWithEdgesToOneNode` shows.
