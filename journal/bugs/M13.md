# M13: an XREAD of $ that began in a failover skipped an entry

**The notes described below are gone.** The primary now [finds a stream's earlier end by its IDs](../waiter-order.md#two-limits).

Found by a tester.

**How it showed.** The reader counted as blocked, an `XADD` was sent 300 ms later, and the reader never got it.

**Cause.** The gateway could look up the stream's end only at the next primary, where the held `XADD` might come first. One failed look-up also dropped those of the other streams.

**Fix.** For five seconds, a new primary notes where each stream ended before it first added to it, and starts older waits from there (`replica/streamends.go`). A gateway whose look-up was slow asks for those entries. A gateway that is cut off from a primary that goes on serving still fixes `$` only when it gets through.

**Cost.** Up to 4 MiB on a node for a minute, and one more read for a wait that took over 10 ms to begin.

**Tests.** `TestReadFromNowThatBeginsInAFailoverSkipsNoEntry`.
