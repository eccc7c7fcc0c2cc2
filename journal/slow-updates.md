# Where a slow update's time goes

**Decision:** nodes still set no affinity, since neither zones of cores nor a core for each thread lowered the finale's p99. A write of 32 KiB waits for no round. One or two socket threads [spin again](#what-claimed-cores-gave). **That wins back about half of the p99.**

## The problem

Score p99 at the finale's peak was 4.1 to 4.5 ms, where 0.2.0 had shown about 3. We blamed the removal of [claimed cores](socket-threads.md).

## Method

Scaffolding (tag `path-scaffolding`) stamped each update at the primary, and flipped switches every second within a run. Five nodes had 8 cores of a quiet 32-core EPYC machine,
with 3,000 plain connections and 5M members. A figure covers 5 to 14 s, so a p99 moves by a fifth from chance, and more between machines.

| stage, in µs | median update | near p99 | that, without socket threads |
| --- | --- | --- | --- |
| From its submission to the log | 54 | 201 | 155 |
| Sending it to the backups | 55 | 106 | 239 |
| Until it commits | 508 | 1,116 | 1,504 |
| (The primary's own sync) | 381 | 921 | 1,159 |
| Applying | 64 | 153 | 219 |
| Replying | 104 | 672 | 233 |
| **In the node** | 788 | 2,252 | 2,355 |
| **As the client saw it** | 1,180 | 4,350 | 3,260 |

The device took 68 µs for a write and 56 for a flush, and 160 and 141 at p99. A wake-up took 32 µs, and a sync has three.
Waits for a core of over 0.3 ms added up to 640 ms in 4 s, for the syncers and loops of all nodes. Half of that was behind Pebble, while five cores idled.

## Placing threads did not help

That trace pointed at the scheduler, so we placed threads by hand. These are three runs, in ms.

| design | score p50 | p99 | cores |
| --- | --- | --- | --- |
| As it is | 1.23, 1.32, 1.41 | 4.5, 4.4, 5.6 | 2.5 to 2.9 |
| No socket threads; background threads on two cores, the others on six | 1.20, 1.28, 1.39 | 9.2, 4.3, 4.7 | 2.3 |
| That, with two of the six for the syncers | 1.32, 1.31, 1.43 | 5.1, 4.7, 5.3 | 2.3 |
| That, with two socket threads | 1.28, 1.34, 1.41 | 5.5, 6.6, 18 | 2.9 |
| No socket threads; a core for each main thread and each syncer | 1.39, 1.39, 1.73 | 5.3, 5.3, 11 | 2.4 |
| That, with a syncer on its main thread's core | 1.38, 1.39, 1.57 | 4.7, 5.3, 5.8 | 2.2 |

Three zones were also built in full (tag `path-zones`): they go by the cores' numbers, so nodes need not agree, and end when one fills up. In three pairs of runs, each first without them,
p99 went from 4.8, 4.5 and 5.2 to 4.7, 4.6 and 4.5. The median fell by 0.1 to 0.25 ms, and p99.9 rose in all three. They were not kept.
Tallow's [figures beside Valkey](#earlier-figures) are from that build: with zones compiled out at 30,000 on the quiet machine, out of use at 90,000, and allowed on the busy one.

Without affinity, none of these gained clearly either: spinning on backups, no spinning, no sender, the kernel's usual time slices, and logging before applying.
One whole benchmark was lost because Go lowers `GOMAXPROCS` to the cores of a confined thread.

## A clump takes several commits

With a core for each thread, an update near p99 spent 1.7 to 2.3 ms in the node while clients saw over 5. We should have looked at that gap first.
The stamps began at submission, and a write is not submitted while an earlier page read of its connection is unanswered (`front/conn/gate.go`). A page read behind a write takes a commit in turn.
So a clump that mixes the two takes several commits in a row. We had assumed, since [cores.md](cores.md), that it commits as one piece.

With that wait switched off, in one run on a busy machine with modelled syncs, p99 in the median second fell from 5.3 to 3.9 ms, and without socket threads from 5.4 to 3.6.

The wait keeps a [promise](../docs/clients.md#order-in-a-pipeline): if the read is refused for its size, the write behind it does not run. So it cannot just be removed.
The primary would have to know, when it logs both, that the read will fit. For a page that takes a bound on the length of the board's members, and a reservation. [passing-pages.md](passing-pages.md) has since done that.

## What claimed cores gave

In three alternating runs, score p50 / p99 was 0.92-1.18 / 2.8-4.0 ms at `0cd3c24` and 1.28-1.44 / 4.5-5.2 without claims. At 60,000 the p99s were 5.3-7.0 and 6.6-8.4.
`c71300e` still had 2.5-2.9. Never starting socket threads gave 5.4-7.3, and starting them later 4.0-7.2 (tag `later-threads`).

The loss came from threads that sleep. With claims, five threads spun: the primary's main thread, its two socket threads, and each backup's main thread.
The trials above never had socket threads spin. In these (tag `path2-scaffolding`), the first two rows are runs of 9 s, and the others 5 s of each of three runs.

| design | score p50 | p99 | cores | the nodes' sleeps a second |
| --- | --- | --- | --- | --- |
| `ef07051`, with runs, drafts and claims | 0.94, 1.01 | 2.4, 2.7 | 5.2 | 16,000 |
| That, with claims off | 1.60, 1.61 | 5.1, 5.7 | 2.3 | 31,000 |
| The new policy, mostly with two socket threads | 1.30, 1.23, 1.30 | 5.9, 3.8, 4.7 | 2.9 | 30,000 |
| **Two socket threads that spin** | 1.08, 1.08, 1.08 | 3.5, 4.0, 3.3 | 4.2 | 24,000 |
| That, and backups that spin | 1.05, 1.04, 1.01 | 4.6, 3.0, 2.8 | 5.4 | 18,000 |
| That, with cores assigned by hand | 1.05, 1.10, 1.09 | 3.6, 3.8, 3.4 | 5.2 | 19,000 |
| That, without drafts | 1.23, 1.24, 1.22 | 4.4, 4.7, 4.9 | 5.2 | 19,000 |

A third run of the first two met a starved host. These are whole runs of 12 s, in which the policy chose (tag `spin-scaffolding-2`):

| design | score p50 | p99 | cores |
| --- | --- | --- | --- |
| As before | 1.35, 1.42 | 5.0, 4.9 | 2.8 |
| Two threads for up to 1.5 cores of work, and two at the start | 1.37, 1.37 | 5.5, 5.0 | 2.7 |
| That, and they spin for 3 ms | 1.14, 1.18 | 3.8, 4.0 | 4.2 |
| **That, but a saturated node still starts four** | 1.21, 1.17 | 4.3, 3.9 | 4.2 |
| Backups spin, which leaves the socket threads no share to do so | 1.21, 1.18 | 4.3, 4.3 | 4.0 |

At 60,000 the third design ran four threads, and had a p99 of 7.8: no change.

| not kept (tag `spin-scaffolding`) | why |
| --- | --- |
| Backups that spin | They take 1.2 cores, and shrink the primary's share. It then has two socket threads at most, and at 100,000 two gave 42 ms where four gave 23 |
| Four socket threads that spin | 6.5 ms against 4.4 with two, with backups spinning in both |
| Every busy node spins while the machine has idle cores | The game at 30,000 went from 1.33 / 3.9 to 1.57 / 4.4, on 5.4 cores in place of 3.8 |
| A syncer that spins; no bound on waiters that block | No clear gain |

We took the bound of 1.5 cores for needless, and left it out at first (tag `sockets-spin`). That build gained nothing: 1.33-1.52 / 4.3-5.1, in turns with 0.2.0 at 0.98-1.09 / 3.0-3.9.
It used 3.2 to 3.4 cores, so its socket threads hardly spun. Probably peaks had taken it to four, but we did not count them.
So the bound is back. The result was not timed again without scaffolding, and a machine that is slow enough will still go to four.

## The game

It took 55 µs an operation at 105,000 a second, and its p99 was 21 ms in the median second. Sends to clients were a quarter of the nodes' CPU, and syncs with their wake-ups a ninth. No function of ours but prefetching reached 1%.
Without socket threads, these gave 23 to 51 ms: syncs 1 ms apart, 16 sockets a read, longer time slices, and no sender. Short reads halved the time in the node, and only moved the wait to the sockets.

## Writes of 100 KB

We had suspected write-back. With six callers, 2.45 ms of a write's 2.8 were its commit, of which 1.65 were the primary's own sync. The three nodes share one disk, which took 720 MB a second of synced writes from `dd`.
Each writes a value up to three times: as zeroes for a new log segment, to the log, and to the store.

| change, by itself | `SET` a second, in the median of six seconds | kept |
| --- | --- | --- |
| None | 1,620 | |
| **A long write waits for no round** | 1,760; the backup answers after 1.87 ms, not 2.41 | Yes |
| A transaction keeps a large change set's memory | 1,650 | No |
| Log writes of 1 MiB, not 256 KiB | 1,610 | No |
| No zeroes ahead of the log | 1,540 and 1,300, against 1,350 and 1,330, in separate runs | No. It would slow the small commits after a bulk load |

The machine was busy with other work. Valkey, which writes nothing, did 4,900 to 6,800 there.

## Earlier figures

The finale at 30,000 for 30 s, with a cluster secret. The two releases took turns on one machine, three times each, and every ledger was exact. Times are in ms.

| | 0.2.0 | 0.1.0 |
| --- | --- | --- |
| Score update, p50 | 0.99 to 1.02 | 1.60 to 1.91 |
| The same, p99 | 2.8 to 3.1 | 7.7 to 11.4 |
| The same, p99.9 | 6.0 to 9.5 | 10.9 to 19.5 |
| Rank read, p50 | 0.69 to 0.70 | 0.86 to 1.07 |
| The same, p99 | 2.4 to 2.6 | 6.8 to 10.4 |
| Longest gap in acknowledged updates | 13 to 15 | 8 to 10 |
| CPU of the whole run, with its load and the generator, in s | 374 to 385 | 237 to 255 |

These are score p99s from before socket threads spun, in runs of 6 to 14 s. A range covers three runs, and a lone figure one.

| machine | operations a second | Tallow | Valkey 9.1 | Valkey 9.2 |
| --- | --- | --- | --- | --- |
| Quiet, one for each system; 5 million members | 30,000 | 4.5 to 5.2, on 3.1 to 3.3 cores | 2.1 | not run |
| | 90,000 | 15 | not run | not run |
| Busy, with a disk that other work used; 2 million members, in turns | 30,000 | 7.0 to 20 | 2.3 to 20 | 1.0 to 2.4 |
| | 45,000 | 4.9 to 7.2 | 2.5 to 13 | 0.9 to 3.6 |
| | 60,000 | 8.8 to 41 | 20 to 59 | 1.5 to 3.2 |

At 30,000 on the quiet machines, Tallow's median was 1.3 to 1.5 ms and Valkey's 0.64. `ECHO` to Valkey had a p99 of 0.8.

Starting socket threads later (tag `later-threads`) gave 4.0 to 7.2 at 30,000, and never starting them 5.4 to 7.3, against 4.5 to 5.2 in the same three runs. At 60,000 that unchanged build had 6.6 to 8.4.

[The final policy](../docs/performance.md#the-finale) was timed afterwards, on another machine. It gains about 0.5 ms at 30,000 for one more core, and seems to lose some at 60,000, where it had 8.1 to 13. Keeping to two threads for longer is the suspect.
