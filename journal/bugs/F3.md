# F3: slow recovery from saturated links

**Admitted** in the documents, after 200 nodes collapsed at 220,000 operations a second: partitions failed over in circles, and went on after the load had fallen.

**Reproduced** with 16 nodes and 4,096 partitions in eight network namespaces, three of which had `tbf` links of 6 Mbit each way. `tallow bench game` ran 200 game servers at 2,000 operations a second, with a surge of ten times for 20 s.

**What fed it**, by a count of one full machine's packets. Routes were under 2% of the bytes.

| feed | fix | test |
| --- | --- | --- |
| Probes for packet loss, up to 4,000 frames a second | None on a link that loses over 3% | `vitals.TestALinkThatMayBeFullIsNotProbed` |
| Each partition repeated its report every 250 ms, and could ask a follower every 25 ms. The controllers' links queued 600 KB, so answers came for epochs that had ended | Repeats wait for an answer, or back off (`replica/repeats.go`) | `TestReportIsRepeatedOnlyWhenTheLastHasPassed`, `TestFollowerThatAnswersNothingIsAskedEverMoreSeldom` |
| Leaders were replaced though no other could do better, and primaries drifted back between bursts | Failovers of a jammed partition back off (`failover/jams.go`) | `sim.TestSaturatedLinksCauseNoFailoversInCircles`, `TestJamPutsOffOnlyTheFailoverOfAPrimaryThatRuns`, `TestOneMachineAtATimeIsNoJam` |
| The clients' retries, and their refusals: half of the link | Scouts, below | `driver/outage_test.go` |

Each row is one run on a very busy host, so only large differences count.

| clients' `Timeout` | build | after the surge |
| --- | --- | --- |
| 10 s, the default | without the last two fixes | Normal after 24 s |
| 10 s | with them | Normal after 6 s |
| 2 min | without | 706 partitions unavailable after 40 s. The controllers logged 180 replacements |
| 2 min | with | About 730 unavailable after 45 s, and 41 replacements |

**Cost.** In a jam, a primary that is paused is replaced after up to 3 s, and one that is cut off only from its peers after up to 30 s. A fault of one machine at a time is handled as fast as before.

**Found on the way.** The simulator stalled in 3 seeds of 200,000: after two machines were cut off in turn, each unheard candidate was kept for 30 s. A candidate is now kept only while
the jam lasts and no replica is heard better (`TestJamKeepsNoCandidateThatIsHeardLessThanAnother`).

**What failed.** The Go client was made to rest longer between retries, the more lanes it had. One version recovered in 17 s, but could keep a gateway waiting
for half as long as an outage had lasted. Another, bounded by `Timeout`, took 55 s.

## Scouts

After a second without service, a partition's queues stop retrying, and one request at a time finds out for them (`driver/outage.go`). A client sends such a scout at a fixed pace, for a new request or route,
and after each success. So retries no longer grow with the backlog, and a partition that stays down takes no more than its turn.

The setup above no longer collapsed on a crowded machine, where the generator fell behind. These runs have links of 3 Mbit, which the usual load half fills, a surge of five times that ends 27 s in, and a `Timeout` of 2 min.
Each step adds to the one before.

| step | partitions unavailable at 60 s | at 110 s | what then filled the link |
| --- | --- | --- | --- |
| Before, two runs | 705 and 832 | 705 and 623 | Not counted |
| Scouts, at least ten a second from each client | 1,418 | 1,408 | Requests and refusals. The youngest outage set the pace, and there was always a young one |
| A `PING` beside each scout, and a rest of 16 times its delay | 1,408 | 1,408 | The nodes' probes for loss, at 900 packets a second |
| No probes on a link with a delay of 20 ms (`vitals/probes.go`) | 813 | 336 | A quarter was the clients' probes and `PING`s |
| The rest holds those back too, two runs | 0 and 149 | 0 | All served by 62 and 68 s, and no request failed. In both, one sample near 92 s showed about 50 unavailable, for a reason that is not known |

**Guessed wrong.** Bounding each client's retries was expected to end it, and made it worse. It seems that the retries had kept the loss above the 3% at which probes stop. Without them the probes filled the link, and their own losses asked for more.

**Cost.** A partition that comes back among many that stay down, with no new request and no new route, waits for its scout: up to 100 ms for each of those. A link that two `PING`s in a row have found slow can add 4 s.
Links still stay full for as long as the backlog itself takes to serve.
