# L54: a resent move, or block with a script, ran twice

**The mechanism is gone.** Resends are no longer recognised. Under [the contract](../contract.md), only a request ID makes one safe.

**Found by** a tester, with a timeout of 2 s and backups that paused for 3 s.

**Cause.** A pipeline that only takes data gets no [notice](../resends.md), since its takes are withdrawn. Moves, and scripts in blocks, counted as such.

**Fix.** They count as updates (`TakesAndUpdates`), and so does a block that publishes.

**Cost.** At a node in an outage, a plain move that is in the log gets `UNKNOWN` after 1.5 s, like any update.

**Test.** `TestResentMoveCountsOnce`.
