# F3: slow recovery from saturated links (narrowed)

**Admitted** in the documents, after 200 nodes collapsed at 220,000 operations a second: partitions failed over in circles, and went on after the load had fallen.

**Reproduced** with 16 nodes and 4,096 partitions in eight network namespaces, three of which had `tbf` links of 6 Mbit each way. `tallow bench game` ran 200 game servers at 2,000 operations a second, with a surge of ten times for 20 s.

**What fed it**, by a count of one full machine's packets. Routes were under 2% of the bytes.

| feed | fix | test |
| --- | --- | --- |
| Probes for packet loss, up to 4,000 frames a second | None on a link that loses over 3% | `vitals.TestALinkThatMayBeFullIsNotProbed` |
| Each partition repeated its report every 250 ms, and could ask a follower every 25 ms. The controllers' links queued 600 KB, so answers came for epochs that had ended | Repeats wait for an answer, or back off (`replica/repeats.go`) | `TestReportIsRepeatedOnlyWhenTheLastHasPassed`, `TestFollowerThatAnswersNothingIsAskedEverMoreSeldom` |
| Leaders were replaced though no other could do better, and primaries drifted back between bursts | Failovers of a jammed partition back off (`failover/jams.go`) | `sim.TestSaturatedLinksCauseNoFailoversInCircles`, `TestJamPutsOffOnlyTheFailoverOfAPrimaryThatRuns`, `TestOneMachineAtATimeIsNoJam` |
| The clients' retries, and their refusals: half of the link | **Open** | `client.TestOpenBugBacklogOfALongOutageIsRetriedWithoutBound` |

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
for half as long as an outage had lasted. Another, bounded by `Timeout`, took 55 s. What is left to try is a window of retries for each node, which a partition that stays down must not be able to fill.
