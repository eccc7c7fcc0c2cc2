# N43: with `RedisCluster`, the Go client kept dialling a dead primary

**Found by** timing the finale with a kill. Its clients sent 100,000 to 121,000 requests again, against 30,000 with release 0.3, and the second after the kill had a p99 of 40 ms, against 5 to 8.

**Cause.** We suspected the servers' new commit rule. Counting the resends by their last error showed failed dials of the dead node instead.
Since [L13](L13.md), `CLUSTER SLOTS` hid the backups from a client with no name. So it had no node to turn to until it next fetched the routes.

**Fix.** The client asks for the slots between `READONLY` and `READWRITE`, and so is shown the backups' [read ports](../backup-reads.md#read-ports). In 0.4 it gave its name instead.

**Cost.** Two more commands in each fetch. Without read ports, the fault remains in this mode.

**Test.** `TestPlainClusterClientKnowsTheBackups`.
