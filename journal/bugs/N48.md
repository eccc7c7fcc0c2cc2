# N48: an `XREAD` of `$` returned its own pipeline's entry

**Found by** a developer who was testing [N34](N34.md), with the Go client in a failover.

**Cause.** `lineUp` dated the read before its turn, so the new primary counted the `XADD` ahead of it as later.

**Fix.** A read that has waited for a request of its stream to one of its own slots is dated at its turn. Its `BLOCK` time then counts from there, as on a plain server.

Dating every read at its turn would have widened N34: one that only waits for the first routes, or for a stranger's key in its partition, would skip the entries of that time.

**Cost.** A look through the stream's queue for each blocking command.

**Tests.** `TestAReadFromNowLacksTheEntryThatPrecedesItInItsPipeline`, `TestReadFromNowIsDatedBehindOnlyTheRequestsToItsSlot`.
