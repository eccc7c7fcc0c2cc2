# F12: failures that were never explained

Found by a review of the journal. One has been reproduced, and one can be brought about. The others are readings, so the row stays open.

| failure in release 0.1 | what is known now |
| --- | --- |
| One of `TestHugeCommandsSetOffNoFailover` | Reproduced: see [G4](G4.md) |
| Two under `-race`, with `MOVED` and `CLUSTERDOWN` | Which tests failed is not on record. Under `-race` on a swamped machine, two other tests have failed since: one through failovers of starved primaries, and one through a read that outlasted its hold. Neither had a data race |
| A move had not ended after 90 s | Not reproduced: every move of the move and fault tests ended under `-race` on starved cores. It fits D19, where a handover waited for a successor that never quite caught up |
| One `UNKNOWN` with no fault | Not tried. A node gave that after 8 s without a commit, on a saturated machine. D31 is one form |
| Failover gaps near 3 s | **One stalled connection gives exactly that**: [see below](#one-stalled-connection). Whether one stalled then is not on record. With five nodes, 4,096 partitions, one client and a load average near 800, 63 kills of a 0.1.0 primary gave a median of 189 ms and at worst 582 ms. 61 kills of today's gave 161 ms and 1.1 s. Under the finale at 5,000 operations a second from 100 servers, with folders in memory, 31 kills gave at worst 132 ms in 0.1.0 and 279 ms today. So neither a busy machine nor a light finale did it; its peak was not tried |
| A calm 30-minute finale fell behind to a p99 of 15.7 s | **Unexplained.** Nothing pushed back, so one slow spell could grow without end (D6). What began it is unknown. On a machine with six times more work than cores, ten minutes of 6e1b4f9 refused a third of the load, answered the rest with a p99 of 0.6 s, and were exact. A calm 30 minutes were not run |

## One stalled connection

A proxy swallowed the traffic of one open connection just as a primary was killed, and let new connections through. Five nodes had 64 partitions, and one client incremented one key.
These are its longest gaps, in five fresh clusters each, at a load average of up to 250 on 32 cores. Every count was right.

| connection | 0.1.0 | 6e1b4f9 |
| --- | --- | --- |
| None | 0.15 to 0.52 s | 0.12 to 0.29 s |
| A backup and a controller that does not lead | 0.14 to 0.27 s | about the same |
| A backup and the primary | 0.22 to 0.35 s | 0.63 to 1.7 s |
| A backup and the controllers' leader, one way or both | **2.7 to 3.2 s** | 0.55 to 1.0 s |
| The two backups, one way or both | **3.0 to 3.2 s** | **2.9 to 3.3 s** |

**Cause.** The two survivors must form a set, and their link is dialled again only after 3 s of quiet (`node/liveness.go`). With the stall begun 1.5 s before the kill, the gap was 1.6 to 1.8 s.
Three nodes gave the same gaps as five, so it is not the wait for another machine's copy. The link to the leader has the same timeout, but nodes now go round it after 600 ms.

With the primary's own link stalled, the backup sees no hang-up and must wait out a silence. That is longer now, most likely since crowded nodes allow each other up to 1.5 s. It was not tried on an idle machine.

**Verdict.** It takes two faults, and costs only time. The stalls in `docs/guarantees.md` did not list it, and now do. The timeout is unchanged.
One lost packet should not be enough, since TCP sends it again within a fraction of a second. The controllers' links to each other were not tried.
