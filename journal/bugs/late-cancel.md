# A gateway's write starts late, since its cancel is stuck behind other writes

**Open.** Release 0.4.0 does the same.

**How it shows.** All nodes are paused for 3 s, so there is no failover. Twenty clients each send an `INCR` to a gateway, and leave 0.2 s later. Meanwhile others send writes to the same partition.
With 200 KB of those, none of the twenty runs. With 2 MB, all run when the nodes resume, which breaks the 0.9 s of [rule 2](../../docs/guarantees.md#without-a-request-id). A client that has sent its write again then counts it twice.

**Cause.** By reading, the gateway cancels a write by a message on the connection that carried it. The node starts the write before it has read that far, and does not know its age.

| cure, judged by reasoning | why it was not built |
| --- | --- |
| Cancel on a second connection | It races with the write, since a node that resumes reads both at once |
| A node that has been kept from reading for 0.9 s refuses a gateway's writes until the gateway has answered a fresh ping | Needs no clocks, and the gateway resends those still wanted. It adds a message, and misses a delay in the network |
| Each plain write carries the cluster time after which it must be confirmed | Covers the network too. It adds work to every write |

**Test.** None yet.
