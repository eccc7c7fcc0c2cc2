# N8: node-redis's cluster block ignores a node's WATCH

**Found by** the review of c65b260. `cluster.multi()` overwrote a key that had changed since `WATCH` on its node's client.

**Cause.** The bare library sends both on one connection, but each had its own watches in the adapter.

**Fix.** A cluster and its nodes' clients share one list. A block takes its own client's watches, and those of the others at its node.

**Test.** `TestRules`: "a cluster's block has the watch of its node's client".
