# Starved primaries, and handovers that don't help

## The problem

Twice on a cluster, the event's board stayed on a machine whose host withheld CPU: for four minutes with one core of eight withheld, and for 35 s with two. The core had a fifth to spare, so it fell behind and refused requests.
No sign stood out. `Frozen` is excused by the CPU that the process uses meanwhile. `Queued` peaked at 1.1 to 1.3, against 0.15 on a sound primary, but must stay over four times the peers' worst, plus 0.4.

In the same run, three of three bars ended within 4 s. One was for syncs of 6.7 ms during the bulk load, and was over after 1.5 s. Each moved five partitions, which came back 30 s later. On 200 nodes, primaries had changed [388 times in 16 minutes](large-failures.md#what-stands-in-the-way).

## Telling starvation from overload

A saturated core looks the same in both, and only starvation is cured by a handover.

| option | verdict |
| --- | --- |
| The primary's waits, or its refusals | They say that it suffers, and not whether another would |
| What it serves, against what its predecessor did | There may be none, and a change in the workload looks the same |
| A lower limit for `Queued` | A busy thread waits longer than an idle peer's on the same crowded machine, so this would bar the busiest node |
| The kernel's count of stolen time | The simplest, but not every host reports it, and it misses quotas |
| **The same trial on every machine** | Chosen |

While a core works for 85% of the time, its node asks its peers for trials. Each keeps one thread reading the clock for 15 ms in every 100, and adds up the skips of 0.2 ms or more. The node limps if its share is over 1.5 times the peers', plus 8%.
A node makes trials only while its machine has an idle core, so they take nothing from clients, and a crowded machine has none. They cost 0.15 core at each node meanwhile.
They go on while the node limps, for ten minutes at most. Otherwise it would seem well without its load, and get that back after 30 s.

It misses a host that starves just the one processor on which the core stays, if the guest does not see that. It needs level 7, since pulses have a sixth level.

## Fewer handovers

| change | rule |
| --- | --- |
| A slight limp must last | Its time counts in proportion to its excess over the limit, up to 0.7 s. At 2.4 times the limit that takes the same half second as before, and at 1.3 times, 2.3 s |
| The heir must be clearly better | The primary's level must stand out against that backup's alone. An idle backup can be as starved, and not limp. If the controllers' choice fails that test, the primary picks another |
| A limp that has ended moves nothing | A barred primary that found no heir in time, and is well again, keeps the partitions that prefer it |

Partitions still return to their preferred node after its probation, since the balancer's plan and an operator's pin rely on that.

## Gains

Three nodes and their generator shared 11 cores of a 32-core machine, with pipelined updates that saturate the core. From the fourth second of fourteen, a process was stopped for about 1 ms in every 4, which is too short for `Frozen`.
These are three alternating runs of f98c7edf and the new build. The host withheld much CPU in the old build's first. No run had an error or a wrong score.

| thousands of updates a second, before the fault and in the last three seconds | before | after | handovers |
| --- | --- | --- | --- |
| The primary is starved | 96 and 67, 211 and 144, 194 and 151 | 217 and 211, 221 and 213, 204 and 223 | None before. Now one, after 5.1, 3.1 and 5.3 s |
| All three are | 96 and 63, 213 and 136, 186 and 133 | 204 and 148, 207 and 143, 217 and 157 | None |

**Signals are not a host,** so the trials have yet to meet real stolen time. The three changes for fewer handovers have tests, but no measured gain: in two runs of 40 s on a crowded machine, neither build barred a node. Whether they lessen the 388 takes 200 nodes.

The test of a slow disk failed once, on a machine so overloaded that the controllers kept losing their leader. We infer that the peers' disks were slow too, which makes 400 ms a slight limp. So a large excess now counts in full, however high the limit.
