# A16: `recover` did not wait for running nodes

**Found by** a tester. After a planned stop with one machine missing, `recover` went on from a lagging copy, since the up-to-date node had stalled for a second.

**Cause.** It waited only for nodes that were not marked down. After a planned stop all are, from before it, so it acted in the new leader's first milliseconds.

**Fix.** The leader reports how long it has itself listened without hearing each node, and a node counts as missing only after 8 s of that.
Any such time can be outlasted by a pause or a long log. So before it loses a write, the command also calls each missing node's peer port. A node that
shakes hands, or whose port takes the connection and stays silent, is still running, and its partitions are not forced. Another process at that address does not count.

**Cost.** A recovery right after a death or an election takes 8 s longer. A hung process must be killed first, as the manual always asked.

**Tests.** `TestSilenceCountsOnlyWhatThisLeaderHasListened`, `TestRecoveryDoesNotGiveUpOnAPausedNode`, `TestWhatARecoverySays`.
