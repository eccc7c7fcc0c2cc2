# What the slowest updates wait for

**Decision:** a node that is alone on four cores now lets its two socket threads spin. Nothing else that we tried was a clear gain, and **the targets for the p99 are missed**.

## The problem

[One write for each commit](one-write.md) left the finale's p99 at 2.7 to 3.7 ms. The aim was under half of 0.4.0's 3.7 to 4.6, at most 1.5 times Valkey's 0.84, and a p99.9 of 5 ms.
The largest stage of the slowest 1% seemed to be the way back to the socket's thread.

## Method

The finale at 30,000 a second on a board of 2M, with 3,000 connections and every answer checked, on a quiet 32-core EPYC virtual machine with one disk.
Either five nodes shared 8 cores, or three had 4 or 2 each. Scaffolding, not kept, overrode the policy's plan by the wall clock, every half second in a shuffled order, and timed each thread's steps of over 0.4 ms.
A figure covers 4 to 12 s, and **the same build's p99 moves by half between runs**. All of it ran while the core started its own writes by AIO, which writer threads have since replaced.
Figures are an update's p50 / p99 in ms.

## Four cores

Two socket threads could spin only with a share of four cores. A node alone on four measures 3.8 to 3.97, which was rounded down, so there they never did. The share may now lack a third of a core.

| | socket threads sleep, as before | they spin |
| --- | --- | --- |
| Flipped within one run | 0.90 / 3.8 by the policy, 0.86 / 2.7 by force | 0.72 / 1.5 |
| Whole runs, the latter with the simpler policy below, which makes the same plan here | 0.92 / 5.4 | 0.68 / 2.6, 0.78 / 2.1 |
| µs that the slowest waited for their socket's thread | 360 to 500 | 30 to 70 |
| Cores that the three nodes used | 2.4 to 2.5 | 3.7 to 3.9 |

Neither the highest rate nor this change beside writer threads was measured. The number of threads is as before.

## What gained nothing

| tried | result |
| --- | --- |
| No socket threads | 3.2 to 3.9 on 8 cores, where two that spin gave 2.4 to 2.8. On 4 cores, 7.0 |
| One socket thread that spins | 2.1 in one run, for a core less, and 6.8 against 5.1 in another |
| Spinning without `sched_yield` | 2.9 and 2.4 against 2.4 and 2.4 on 8 cores, and 2.9 against 1.5 on 4 |
| `PAUSE` between polls | 2.9 against 4.3, and 1.8 against 3.6, but no change in the median or in long turns. One stall could explain each, so it deserves a longer trial |
| `runtime.Gosched` for `goyield`, or neither; replies before the log's write | No gain |
| A thread of idle priority on each core, so that none halts | 2.3 beside threads that sleep, and 5.9 beside those that spin, against 2.8. It takes every core |
| Backups that spin, on 4 cores each | 0.61 / 1.7 against 0.70 to 0.72 / 1.8 to 3.6, for a core more in all |
| A simpler policy: two threads from 0.5 to 1.8 cores of work, and no jump to four | On 8 cores 3.3 and 6.0 against 3.7 and 3.0, and at 70,000 a second 36 against 24. Both chose the same threads |
| On 2 cores, the core and one socket thread both spinning | 7.9 against 8.9 asleep, on a host that withheld time. With four of Go's processors 4.1 against 4.1, and a median of 0.78 against 0.95, for 0.8 of a core |

With only two of Go's processors, a core that spins stood behind other goroutines for 3% of its time. On 2 cores the policy as it stands gave 0.96 / 8.6.

We had guessed that a thread which spins is often left in the kernel's queue behind another. With two socket threads that was under 1% of their time.
The first run also showed four sleeping threads half of the time, which we took for the cause. Runs without flips did not, so the flips had probably misled the policy.

## Stages

In µs, with two socket threads that spin. The slowest are those from p98 to p99.8, in seven stretches on 8 cores and three on 4.

| stage | typical, on 8 cores | slowest, on 8 | slowest, on 4 | floor |
| --- | --- | --- | --- | --- |
| Connection | 25 to 27 | 30 to 110 | 30 to 50 | |
| Inbox | 36 to 45 | 320 to 890 | 120 to 310 | 0, if the core is idle |
| Until the frames have left | 58 to 68 | 210 to 570 | 110 to 230 | 36, when the backups need no waking |
| **The primary's disk** | 335 to 340 | **570 to 1,100** | **450 to 1,360** | About 130 for a lone write and flush |
| **A backup's answer, after that** | 156 to 168 | **300 to 970** | **390 to 920** | 55, when they spin |
| Apply | 54 to 62 | 210 to 510 | 130 to 300 | |
| The rest of the core's turn | 17 to 22 | 140 to 450 | 70 to 190 | 0 |
| Waiting for the socket's thread | 13 to 15 | 80 to 260 | 30 to 70 | 0 |
| Reply | 27 to 30 | 60 to 130 | 60 to 80 | |

## What stands in the way

- **The disk and the backups** are about half of the slowest updates' wait. Three nodes share that disk, and the two stages alone take as long as Valkey's whole p99, or longer. A disk for each node was not available.
- **Long turns** are most of the rest. On 8 shared cores the core had 40 turns a second of over 0.4 ms, and on 4 of its own about 10. They finished only about 40 requests each, and we did not find why they took so long.
  Applying and stepping were about a third of their time, and writing to the backups' sockets a quarter. A backup had 30 to 55 such turns.
- The p99.9 was 2.4 to 17 ms. Runs this short can't show the collector or compaction, and neither was examined.

## All changes together

dc2a36c6 ran against 0.4.0 and Valkey on a quiet machine, three times each in turn, with one generator and about 64 replicas a node. It has the log's writer threads. These are the updates' p50 / p99 in ms.

| run | 0.4.0 | now | Valkey 9.1 |
| --- | --- | --- | --- |
| Five nodes on 8 cores, 8 s | 1.42 / 4.7, 1.23 / 4.9, 1.23 / 5.1 | 1.29 / 5.1, 0.92 / 3.1, 0.89 / 3.4 | 0.30 / 1.4, 0.34 / 1.9, 0.24 / 5.6 |
| Three nodes on 4 cores each | 1.49 / 5.8, 1.49 / 5.4, 1.14 / 5.3 | 0.97 / 3.8, 1.00 / 4.5, 0.88 / 3.6 | |
| A generator that sleeps, 20 s | 1.57 / 4.9, 1.26 / 4.8, 1.20 / 4.6 | 1.25 / 4.4, 1.11 / 4.5, 1.05 / 5.7 | |
| With a kill and a move, 30 s | 1.57 / 6.5, 1.41 / 15.2, 1.39 / 7.1 | 1.12 / 4.6, 1.15 / 5.8, 1.25 / 6.8 | |

The median fell by an eighth to a third. The p99 fell by about 30% in the first two layouts' median runs, and not at all in the longer runs. **It is not halved.** The p99 of 1.5 to 2.6 ms on four cores a node, above, did not recur with the writer threads and this larger board.
Ranks have nearly the same p99 as updates, 2.8 to 4.7 ms, and they need no disk. So the tail is not the disk's.

With 1 ms disks 1 ms apart, on a million members, the same code's medians were 2.7, 3.1 and 3.2 ms, the last two while the host withheld CPU. That is 1.4 to 1.6 times the computed floor of 2.0, so the target of 1.3 is missed too.
