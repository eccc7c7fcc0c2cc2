# N20: adapters skip stream entries in a failover

**Found by** a tester of the clients. An `XREAD BLOCK` with `$` returned a later entry than the first that had been added since it began.

**Cause.** Each attempt sent `$` again.

**Fix.** The adapters first replace each `$` with its stream's newest ID, as the Go client does. A user who may not run `XREVRANGE` keeps the `$`.

**Cost.** One more round trip for such a read.

**Test.** `TestRules`: "for entries from now on".
