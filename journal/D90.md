# D90: a dead controller beside one with a slow disk slows failovers

**Found by** a tester. It is open. One of three controllers died with a node, and another's syncs were slow. The failover took 2 s or less with syncs of 150 ms, 4 to 53 s with 300 ms, and 25 s with 900 ms. Every answer was right.

**Likely cause.** A follower says nothing while it syncs, and a leader steps down after 500 ms without a majority.

**Rejected.** A longer check. A leader that can send but not hear keeps its followers loyal until it steps down, so that single fault would cost as much more.

**Not tried.** Syncing apart from the loop that answers heartbeats, with Raft's asynchronous storage.

**Test.** `TestOpenBugLeaderStepsDownWhileItsOnlyFollowerSyncs`.
