# D58: on a full disk, draining a queue ended all three replicas

**Found by** a tester, after 5.5 million `LPOP`s of short elements through the gateway.

**Cause.** [D50](D50.md)'s ration left out pops and deletes of keys that exist. But a short element frees less than its request ID and reply take.

**Fix.** Only a `DEL` that can't fail, and frees more than its ID takes, is left out. Pops have a ration of their own, and so have other deletes. Replies count by the size that they turn out to have.
Forgetting IDs now starts a compaction while the disk is short, so the drain goes on after a retention.

**Cost.** Once half of the space that is kept for deleting has gone, a long drain gets `OOM` until older IDs are forgotten.

**Tests.** `TestDiskThatIsRunningOutRationsRequestIDs`, `TestRationCountsRepliesByTheirTrueSize`.
