# A job was pushed although a limit had stopped the write of its data

**Found by** a tester who followed the leads of others (a model).

**How it showed.** A pipelined match pushed its job behind a `COPY` that got `OOM` in the board's partition. And a push to another partition passed a `SORT ... STORE` that had waited behind a push to its source.

**Cause.** A match counted as a write of its first key's partition, where a push waits for nothing. And any write that waited behind a push with the same first key took that one's stage, so that no later push waited for it.

**Fix.** A match that pushes waits for earlier writes in every partition. Only `LTRIM`, `XTRIM` and the `EXPIRE` commands take the stage of a push. To drop that too would cost a commit for each list of a fan-out.

**Cost.** A commit for a match that pushes behind a write of its board's partition.

**Test.** `TestMatchThatPushesWaitsForTheWritesOfItsHome` and `TestPushWaitsForAWriteThatWasQueuedBehindAPushToItsKey`.
