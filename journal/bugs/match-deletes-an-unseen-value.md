# A match deleted a value that it could not return

Found by a tester of blocks (a model).

**How it showed.** One client's matches stored a replay of 100 KB, and another's, under a kept ID, had `GET` and `DEL` of it. Those committed with `OOM` for the `GET` and 1 for the `DEL`. In 8 s with no fault, 263 of 492 replays were lost.

**Cause.** Both shares were open and held the key together. The collector's trial found it empty, the sender's share filled it, and nothing can refuse a Finish. So the read failed alone, and the write behind it ran.

**Fix.** From level 7, a share that writes a key which it has read [holds its keys alone](../lone-shares.md). Its trial then sees what its Finish will, and a reply that is too long refuses the whole block.

**Cost.** Such matches take turns on a key, and run one at a time in a pipeline.

**Tests.** `TestShareThatReadsAndThenWritesHoldsItsKeysAlone`, `TestLoneShareRunsAsTriedIfAnExpiryTakesItPastALimit` and `TestShareThatReadsAndThenRemovesWaitsForItsKey`.
