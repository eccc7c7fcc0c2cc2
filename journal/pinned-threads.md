# Pinned threads, and backups that spin

**Decision:** a busy backup's main thread spins while its machine has cores to spare. Each thread that spins keeps the core that it is on, and the node's other threads keep off all cores that are never idle (`sys/cores/layout.go`).
**The finale's p99 is now 1.4 to 1.8 ms, within twice its floor. The goal of three times Valkey's rate is missed, at about 1.5.**

## The problem

The finale's p99 was 2.4 to 3.3 ms, against a floor of 0.9. [threads-in-the-way.md](threads-in-the-way.md) and [stages.md](stages.md) took the core's long turns for the largest bursts, but a model of the arrivals had no such turns.

## Method

`scripts/waits.sh finale`, on quiet 32-core EPYC virtual machines with Linux 6.18, where five nodes share 8 cores and one disk.
Scaffolding, not kept, stamped every update in the generator and the primary, and every pass and synced write of every node, beside the kernel's record of each wake-up and switch.
It then followed each update from thread to thread, and noted whether that thread ran, slept, or was queued and behind whom. Tracing adds about 0.1 ms to the median and 0.3 to the p99.
Switches flipped at random every 134 ms, or were set for a whole run. Times are an update's p50 / p99 in ms.

## What the slowest waited for

These are mean µs for a typical update and for those from p98 to p99.8, each from one traced run of 8 s.

| | before: typical | slow | after: typical | slow |
| --- | --- | --- | --- | --- |
| The generator was late | 11 | 18 | 13 | 46 |
| A socket thread ran | 119 | 295 | 122 | 293 |
| The core ran | 199 | 800 | 181 | 759 |
| The primary's disk, with the wait for a writer | 445 | 548 | 490 | 676 |
| A backup, after that | 119 | 172 | 53 | 100 |
| **Threads on its way were queued, in any of the stages** | 137 | **703** | 71 | **280** |
| Of that, behind a backup's main thread | 59 | 310 | | under 14 |
| Behind a backup's background work | 11 | 191 | 9 | 91 |
| Behind the primary's | 3 | 53 | 2 | 18 |
| The collector was marking | 0 | 26 | 0 | 14 |
| **All** | 935 | 2,450 | 879 | 2,069 |

**Both explanations were half right.** The core had 17 turns a second of over 0.5 ms, with a mean of 0.69, and ran for 0.36 of that. So queueing made about half of the excess, while 3.4 of the 8 cores were idle.
The other half is work: a clump, or what has gathered during a wait. The core applies a batch before any of its replies leave, so each update waits for the whole of it, several times over.
The collector, huge pages and the generator do not set the p99. The file system had no journal.

The kernel wakes a backup on the core of the thread that has sent to it, which is the primary's, and that thread then yields to it. It also leaves background work beside a thread that spins, for up to a tick of 4 ms.

## Each change's own gain

Whole runs, in turn on one machine. Every score was exact.

| | first run | second |
| --- | --- | --- |
| Neither | 0.97 / 3.26 | 0.89 / 2.51 |
| Pins alone, which only the primary then has | 0.85 / 2.24 | 0.85 / 2.13 |
| Backups spin, without pins | 0.75 / 1.89 | 0.71 / 1.71 |
| **Both** | 0.79 / 1.81 | 0.74 / 1.61 |

Flipped within one run, with cores assigned from outside, pins took 0.83 / 2.21 to 0.77 / 1.81, and backups that spin 0.84 / 2.27 to 0.75 / 1.90. One whole run with both had 0.67 / 1.41.

**The price is 1.3 cores** at the two backups together. They spin only on cores that were idle, and never under a CPU quota.

## Beside 0.5.0 and Valkey

These took turns on one machine, with the generator of 0.5.0, for 8 s at each rate. 724c960c also has other changes, which make an update cheaper for the core. Every score was exact.

| a second | 0c1cd5c5 | 724c960c | Valkey 9.1, one run of 6 s |
| --- | --- | --- | --- |
| 30,000 | 0.81 / 1.90, 0.85 / 2.54, 0.83 / 2.30 | 0.74 / 1.51, 0.69 / 1.39, 0.66 / 1.55 | 0.24 / 1.05 |
| 75,000 | 1.16 / 8.0, 1.28 / 6.1, 1.30 / 9.5 | 0.98 / 5.5, 0.97 / 3.8, 0.78 / 2.4 | Not run. Its p99 was 6.8 at 55,000, and 17 at 65,000 |

One run of `scripts/failover.sh` with 724c960c had a p99 of 5.5 ms over its kill and move, a longest gap of 29 ms, and no error.

The stage "connection" typically took 25 to 28 µs, against 27 to 31, so that part of [the fixes' cost](cost-of-fixes.md#the-first-fixes-after-050) is won back.
The counted work is not: for a score update it is 1% above 0.5.0's, and for `GET` and `SET` 1 to 5%. Counted by function, `GET`'s excess is some fifty calls of small functions, most of which test one flag, and each counts as 10 ns. We left those.

## The highest rate

It lies between 80,000 and 100,000 a second, and Valkey's between 55,000 and 65,000. These are p99s from one run of 5 s each, on another machine.

| socket threads | 80,000 | 100,000 |
| --- | --- | --- |
| **Two that spin, as built** | 6.3 | 24 |
| Four that sleep, beside backups that spin | 9.3 | 44 |
| `--socket-threads 4`, with which no main thread spins | 15 | 19 |

Peaks double the rate. In a traced run at 80,000, a slow update waited 7.7 of its 10.9 ms for the two socket threads, which were running. With four at 100,000, it waited 13 of 30 ms for a core that was running, and 6 in run queues, and only 1.3 cores were idle on average.
Three times Valkey's rate would be peaks of 360,000 a second. At these costs that takes over twice the 8 cores. The socket threads' profile is flat: about a fifth is sending, a fifth reads, and a fifth dispatch.

## The design

[cores.md](cores.md) had claimed cores, which [socket-threads.md](socket-threads.md) took out. This design is smaller, and mends that one's faults.

| choice | why |
| --- | --- |
| A thread keeps the core that it is on | The kernel has already spread the threads that spin, so nodes seldom choose the same core |
| Other nodes' cores are known only by having no idle time | It needs no file or message, and works across containers and for other programs |
| One goroutine sets all affinities | Go moves a goroutine to another thread several times a second. The busy ones only note their thread's number |
| One thread is never pinned | It shows which cores the operator allows, so `taskset --all-tasks` still works. A node that restarts itself takes its cores from it |
| All pins end if a thread is queued for a quarter of 200 ms, if the shared cores fill up, or if other threads begin to spin | A takeover or a busy neighbour then meets the kernel's usual balancing |
| A backup is busy for a second before it spins | In traces of a load's start, the primary had one socket thread for about a second while its backups spun. This rule was not timed by itself |
| The others need two cores | On four cores a primary with two socket threads is not pinned. That layout was not timed |

## What failed

| tried | result |
| --- | --- |
| Backups that spin, and nothing else | 0.96 / 3.42. They made the primary's share so small that its socket threads slept. Those may now spin on any ample idle time, and full cores no longer count against a share |
| Background work moves to another core when it meets a thread | 2.97 to 2.81, and 1.84 to 1.80 in the median stretch. It hops onto the next busy core |
| A spinning thread moves when it has lost its core twice | 2.68 to 3.11 |
| One socket thread, to make room | 2.41 to 3.63 |
| Taking a thread's missing CPU time for the loss of its core | Where the host withheld CPU, pins came and went every second. Only time in the run queue counts now |
