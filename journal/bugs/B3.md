# B3: a block ran unguarded

**Found by** a tester (`exec_after_failed_watch`): after `WATCH a b` got `CROSSSLOT`, the block behind it ran. Or a failed `WATCH` aborted the block of a pooled connection's next user.

**Cause.** Only some ways for a `WATCH` to fail were noted, the gateway had its own code for blocks, and the note never ended.

**Fix.** Node and gateway share one code. Any failed `WATCH` aborts the blocks that begin before its error has been sent, and no later one. The error waits 50 ms, so that a block sent right behind it is among them.

**A neighbour, found by a review.** When a watched block's `EXEC` gets `TRYAGAIN` or `CLUSTERDOWN`, go-redis resends `MULTI` to `EXEC` on that connection, by its source. `EXEC` had dropped the watches.
The next block now inherits them if it has the same commands and none of its own. After a lost connection the block goes elsewhere, and no node can know that it was watched, as in Redis Cluster. It [no longer gets `MOVED`](watch-lost-in-a-move.md).

**Tests.** `TestBlockBehindAFailedWatchDoesNotRun`, `TestFailedWatchStopsItsOwnBlockAndNoOther`, `TestFailedWatchSparesTheConnectionsNextUser`, `TestResentBlockKeepsItsWatches`.
