# D23: clients failed though the cluster served

**Found by** a tester.

| case | cause | fix | test |
| --- | --- | --- | --- |
| `starting_node_never_answers` | The port is open from the start, and nothing accepted until the node had registered | After 4 s without the controllers it closes clients' connections. A usual start still serves those that came early | `TestNodeThatWaitsForTheControllersKeepsNoClientWaiting` |
| `gateway_needs_seed_again` | Each of the gateway's clients, one for each loop and protocol, found its routes alone | Siblings share the newest routes | `TestSiblingNeedsNoSeed` |
| `idle_gateway_walks_removed_nodes` | With shared routes, a fresh loop no longer began at the seeds, and walked through the removed nodes | Every other try after a failure goes to a seed, and the rest to nodes that have partitions | `TestSeedIsAskedAfterOneFailedFetch` |
| `redis_py_recipe_forgets_nodes` | redis-py keeps only the nodes that had slots at its last look | The recipe remembers all that it has seen, and asks those | `TestRedisPyRemembersNodesWithoutSlots` |

Listing backups as replicas in `CLUSTER SLOTS` would keep them known, but redis-py gives a node one role, and would leave such a node out of its walks.
