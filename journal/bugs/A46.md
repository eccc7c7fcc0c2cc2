# A46: pipelined blocks with long replies deadlocked at a node

**Found by** a tester, against the fix of [A37](A37.md). Four blocks of `LRANGE` and `DEL` on lists of 2 MB gave one list, and then nothing. Two more had been deleted, and could never be delivered.

**Cause.** A connection may have two streams, and only the request whose reply is due next may pass that limit. But a block's `MULTI` reply is withheld until its `EXEC` has one, so the number that was due was the `MULTI`'s.
The block then waited for streams that were queued behind it. That was a race, until A37's gate made it certain.

**Fix.** A withheld `MULTI` stands for its `EXEC`.

**Test.** `TestPipelinedBlocksWithLongRepliesAreAllDelivered`.
