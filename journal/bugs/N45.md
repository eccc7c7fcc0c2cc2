# N45: a long pipeline at a paused gateway counted twice

**The mechanism is gone.** Resends are no longer recognised. Under [the contract](../contract.md), only a request ID makes one safe.

**Found by** a tester. redis-py sent 5,000 updates during a pause of 3 s, and over 1,000 counted twice.

**Cause.** The hang-up was stuck behind input that the socket could not take. So it came just after the last bytes, once the first had run.

**Fix.** While a write [waits after a freeze](N44.md), its connection reads on. A hang-up behind 4 KiB or more then drops the pipeline, [as in N42](N42.md) and at that cost.

**What remains.** The pipeline takes over 0.5 s to arrive, or its connection has never had a reply.

**Test.** `TestWriteThatAwaitsNoticesIsDroppedIfItsClientHadWaited`.
