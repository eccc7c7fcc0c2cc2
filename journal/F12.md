# F12: failures that were never explained

Found by a review of the journal. One has been reproduced. The others are readings, so the row stays open.

| failure in release 0.1 | what is known now |
| --- | --- |
| One of `TestHugeCommandsSetOffNoFailover` | Reproduced: see [G4](G4.md) |
| Two under `-race`, with `MOVED` and `CLUSTERDOWN` | Which tests failed is not on record. Under `-race` on a swamped machine, two other tests have failed since: one through failovers of starved primaries, and one through a read that outlasted its hold. Neither had a data race |
| A move had not ended after 90 s | Not reproduced: every move of the move and fault tests ended under `-race` on starved cores. It fits D19, where a handover waited for a successor that never quite caught up |
| One `UNKNOWN` with no fault | Not tried. A node gave that after 8 s without a commit, on a saturated machine. D31 is one form |
| Failover gaps near 3 s | **Unexplained.** With five nodes, 4,096 partitions, one client and a load average near 800, 63 kills of a 0.1.0 primary gave a median of 189 ms and at worst 582 ms. 61 kills of today's gave 161 ms and 1.1 s. Under the finale at 5,000 operations a second from 100 servers, with folders in memory, 31 kills gave at worst 132 ms in 0.1.0 and 279 ms today. So neither a busy machine nor a light finale did it; its peak was not tried. Links time out after 3 s, which would fit a lost message |
| A calm 30-minute finale fell behind to a p99 of 15.7 s | **Unexplained,** and not tried again. Nothing pushed back, so one slow spell could grow without end (D6). What began it is unknown |
