# A pipeline loses its order between a hot slot and its neighbours

**Open.**

**How it shows.** redis-py's adapter sent 800 pipelines of two `INCR`s: the first to a slot with edges, the second to another slot of the same partition. A block at the gateway read both keys meanwhile, and found the second ahead in 53 of 622 looks. Without edges it did so in none of 477.

**Cause.** A cluster client is shown an edge for the hot slot, and the primary for the rest of the partition. So the two commands go by different connections, and only one connection's order is kept. Each write still counts once, and order within a slot holds. The other adapters and stock libraries route the same way, but were not measured.

| cure | why not yet |
| --- | --- |
| An adapter sends a partition's commands to one node, as the Go client does. An edge serves the whole partition | It changes the routing of three adapters, and helps no stock client |
| Show the edge for the whole partition | A primary that leads nothing else would [vanish from `CLUSTER SLOTS`](../edges.md#decisions) |
