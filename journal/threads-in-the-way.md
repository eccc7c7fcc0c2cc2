# Threads in the way

**Decision:** the log's writers sleep in the kernel without one of Go's processors, and never park. Write-behind and Pebble offer their core about every 50 µs. A quick disk gets two commits at once, not four. Huge pages and a new log file's zeroes keep out of the way.
**Switches within a run show gains, but [whole runs](#whole-runs) did not, and the targets for the p99 are missed.**

## The problem

The finale's p99 was 3.1 to 5.1 ms, for a median of 0.9. Ranks had the same tail, so it was not the disk's, and [long turns of the core](slowest-updates.md) were unexplained.

## Method

Scaffolding (tag `tail-scaffolding`) noted each step of the cores, socket threads and writers, beside `perf`'s record of every wake-up and switch. That says, for each moment of a slow update, what each thread was doing or whom it stood behind.
It also flipped switches every 250 ms, in turn or each at random. The finale ran at 30,000 a second on 1M or 2M members, on a quiet 32-core virtual machine with one disk. Five nodes shared 8 cores, or three had 4 or 2 each.
A figure covers 4 to 20 s. **One stall of 10 ms moves a p99 by half**, so the median stretch's p99 is given too, in brackets. Machines differed by 0.15 ms at the median.

## What the slowest waited for

**The long turns were turns in which the core did not run.** These are µs for each update from p98 to p99.8, and for a typical one, on 8 cores.

| the primary's core | typical | slow |
| --- | --- | --- |
| Applied, admitted and sent | 550 | 1,870 |
| Was ready, and stood behind a backup's thread | 120 | 870 |
| Was ready, and stood behind background work | 20 | 490 |

Half of the cores' time was idle meanwhile. The kernel often wakes a thread on a core that is in use, and this one has a setting that packs threads onto few cores, which we left alone. It then looks again only at a wake-up or at its tick, every 4 ms, so slices of 100 µs change little.
A thread that spins fares worst: it yields to whatever is queued, and no wake-up brings it back. On 4 cores of its own, the core stood behind its node's background work for 640 µs of a slow update.

| background work, at each replica and nearly at once | each time | share of the time |
| --- | --- | --- |
| Write-behind sorts a layer, and Pebble takes it | 4 ms | 1.3% |
| A step of a flush or compaction | 1.5 ms | 1.2% |
| Getting a huge page from the hypervisor | 7 to 10 ms | 0.6% |
| The collector's workers | 2 ms | 0.1% |

A second cause was Go's scheduler. A writer that slept in a system call kept its processor, and one that had been idle for 3 ms parked, so that starting it woke two threads. Four writers and three pollers also wanted more than the six processors of a small node. We take that for the cause of its stalls of 10 to 20 ms, which went with this change.

Not causes: the generator, which was 0.03 ms late at p99, though it stops for 6 to 12 ms about once in 40 s; ticks; and the growth or expiry of request IDs, with which no step of the core reached 0.8 ms.

## Each change's own gain

An update's p50 / p99 in ms, without and with the change.

| change | 8 shared cores | 4 each | 2 each |
| --- | --- | --- | --- |
| Writers never park | 0.92 / 2.8 (2.4) to 0.80 / 2.1 (1.9) | | 1.20 / 12 (3.6) to 1.11 / 9.1 (2.8) |
| That, and they hold no processor | 1.01 / 3.1 (2.6) to 0.93 / 3.0 (2.1) | 0.86 / 2.4 (1.9) to 0.83 / 3.2 (1.7) | About 0.95 / 3.3 (2.2), on another machine |
| Background work gives way | 2.7 (1.5) to 1.9 (1.5) | 2.1 (1.5) to 1.7 (1.4) | 3.7 (2.3) to 3.1 (2.0) |
| Overlap must save 150 µs | 2.1 (1.5) to 2.2 (1.5) | 1.8 (1.4) to 1.9 (1.5) | 3.9 (2.3) to 3.0 (2.1) |
| Two commits at once, not four | 0.84 / 2.3 (1.9) to 0.79 / 2.0 (1.6) | | |
| One, not four | To 0.91 / 2.7 (1.8) | 0.86 / 8.3 (2.1) to 0.85 / 2.1 (1.6) | |

**Giving way** is `sched_yield`. The kernel counts it against the thread's share, so after a wait of over 0.5 ms the process makes none for as long again. On saturated cores of a busy machine, pipelined updates ran at 98,000 to 113,000 a second with all these changes, and 97,000 to 104,000 without. `SET` of 4 KB ran at 7,300 to 11,500 against 8,300 to 10,100, which is 3% less in the mean of six runs each.

**A collapse into a huge page** stops whoever touches that memory. It first warms a page and frees it, but a freed page goes to its core's own list, and the thread often moved. Held on one core, the 95th of 100 collapses took 2.1 to 2.2 ms of CPU, against 2.6 to 10.7. One traced stall of 7 ms had that shape.

**A new log file's zeroes** went at full speed, at all three replicas at once. Traces had runs of commits that took 0.7 to 1.1 ms each, which we put down to that. They now go 64 KiB at a time, while there is no hurry.

## What failed

| tried | result |
| --- | --- |
| Spinning without `sched_yield` | p99 from 2.3 to 7.3: hot threads then wait behind each other |
| Pollers that hold no processor either | 2.0 to 2.6, and 2.9 to 4.0 on 2 cores |
| `SCHED_BATCH` and long slices, for background threads or for all but the hot ones | About 0.2 ms better on 4 and 8 cores, and 0.7 worse on 2. It needs locked threads, or must follow goroutines |
| A quarter of the cores for background threads | No gain |
| Backups that spin | 0.08 to 0.11 ms off the median. Not worth a core at each |
| No spinning at all | A median of 1.14 against 0.85 |
| One socket thread, not two | The same, for a core less. It was not tried at higher rates |
| Logging before applying, replies before frames, the disk before frames, no speculation, four more processors | None moved the median by over 0.03 ms, or the p99 clearly |

## Stages, beside their floors

In µs, from the three whole runs below.

| stage | typical | slowest 1%, in the two runs without a long stall | floor |
| --- | --- | --- | --- |
| Connection and reply | 60 | 180 to 480 | |
| Inbox | 32 to 46 | 340 to 770 | 0 |
| Until the frames have left | 66 to 76 | 270 to 340 | |
| The primary's disk | 440 to 500 | 890 to 900 | |
| A backup's answer, after that | 103 to 126 | 340 to 400 | |
| Apply | 40 to 52 | 180 to 260 | |
| Back to the socket's thread | 49 to 62 | 470 to 870 | 0 |
| **As the client saw it** | **900 to 950** | | **540** |

The floor is one run of the bare replicated echo (`scripts/floor.sh`), which times no stages of its own.
With 1 ms disks 1 ms apart it took 2.31 ms, and the scaffolding's updates 2.65 before and 2.58 to 2.66 after. That is **1.15 times the echo**, within the target of 1.3, and 1.3 times the computed 2.0.
That echo had the old writers, a client that never yielded, and a p99 of 4 to 8 ms, so its medians may be high.

## Whole runs

`scripts/waits.sh finale`, on 5M members, in turn. Every score was exact. The host then withheld whole cores, which spoilt the remaining runs, and with them the timing of the quorum commit and the zeroes by themselves. One run of 0.4.0 was void too.

| | p50 / p99 / p99.9 in ms |
| --- | --- |
| 0.4.0 | 1.17 / 4.5 / 7.6, 1.22 / 4.6 / 7.3 |
| Without these changes | 0.82 / 2.5 / 4.0, 0.78 / 2.3 / 4.0 |
| With them | 0.90 / 2.7 / 32, 0.90 / 3.3 / 6.9, 0.95 / 2.4 / 3.8 |
| Valkey 9.1 | 0.32 / 1.5 / 3.3, 0.23 / 0.9 / 1.3 |

**So the median was 0.1 ms worse, and the p99 no better.** The 32 ms came with a generator that was 30 ms late. Each run with the changes directly followed one of 0.4.0, and the others did not, which may matter.
We suspect the rule of 150 µs, which on a disk this quick allowed one commit at a time. It now always allows two, and **that build has not been timed**. The stages also resemble those of socket threads that sleep, which these runs did not record.

## What is left

- The shared disk is half of the wait. Three nodes take turns at its flushes, and now and then it holds all their writes for 2 to 4 ms.
- A collapse still takes 1.5 ms, and after a load they follow each other for some seconds. The collector and audits don't give way. An audit of the board comes once in six hours.
- The largest clumps, of 160 updates, take the core about a millisecond.

## Four builds in turn

`DURATION=10s scripts/waits.sh finale` at 362686e9, with one generator for all. These are the updates' median and p99 in ms. A star marks a run in which the host withheld over 1% of the machine.

| round | 0.4.0 | Valkey | this build | without this page's changes |
| --- | --- | --- | --- | --- |
| 1 | 1.22, 5.02 | 0.27, 1.47 | 0.81, 1.92 | 0.78, 2.11 |
| 2 | 1.04, 4.32 | 0.77, 48* | 5.2, 23* | 5.4, 17* |
| 3 | 1.38, 4.99 | 0.32, 1.31 | 0.86, 2.14 | 1.01, 3.55 |
| 4 | 1.44, 4.51 | 0.89, 10.2 | 4.7, 14* | 1.8, 6.4* |

Valkey's fourth run has no star, but its generator was ten times as late as in the others. In the two sound rounds the p99 is under half of 0.4.0's, and 1.3 and 1.6 times Valkey's. Two rounds don't prove either target.
The changes stay, since they won both. They lost both starved rounds, and whether they make a starved node worse is not known.

Three more rounds at 2d8f016f, with no CPU withheld, were worse. **So the p99 is not yet under half of 0.4.0's.**

| round | 0.4.0 | this build |
| --- | --- | --- |
| 5 | 1.24, 4.58 | 0.90, 2.32 |
| 6 | 1.21, 4.89 | 0.99, 3.04 |
| 7 | 1.18, 4.22 | 0.88, 2.38 |

A run of 11 minutes had a p99 of 28 ms and a p99.9 of 122, but is void, since the host withheld CPU. Its 13.3 million acknowledged writes were exact.

[stages.md](stages.md#why-some-runs-were-much-worse) has a cause of such differences between runs, and later figures.
