# D39: a controller gave up its vote after one slow sync

**Found by** a tester. After disk stalls of 1.5 s on two controllers, one left the group to join it anew. If another machine died before it was back, no leader could be elected.

**Cause.** A member leaves after a second in which another leads and it hears no heartbeat. Its own stall counted as that second, and on waking it took old word of a leader for fresh.

**Fix.** Only time in which the member has run counts. A leader of its own group earns the long patience of 10 s.

**Test.** `TestStalledMemberKeepsItsVote`.
