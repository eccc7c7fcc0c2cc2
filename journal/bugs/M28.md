# M28: a client's search for the primary made pops final

Found by `TestEachJobIsReceivedOrRemains` on a crowded machine.

**How it showed.** Clients of a node hung up on their pops, and the node paused for some seconds beyond its failover. All their jobs were lost, though nobody had asked for those keys.

**Cause.** The Go client and the gateway look for a primary with `DBSIZE`, which waits for every lock. So it counted as wanting each key, and the [takes](../provisional-pops.md) were swept after a second instead of a minute. The search was held up for that second too.

**Fix.** `TALLOW PROBE` announces such a read, which then waits for no lock.

**Cost.** One more short message for each probe. A real `DBSIZE` or `SCAN`, or the probe of a client of 0.3, still brings the sweep: see [Q2](Q2.md).

**Tests.** That test now always keeps the node away for 2 s more.
