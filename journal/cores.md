# A core for each busy thread, with nothing to agree on

[socket-threads.md](socket-threads.md) has replaced this design.

**Decision:** one goroutine owns a node's core. When it is busy it takes an idle processor and spins there, and when it is hot its two client loops leave for processors
of their own. Nodes find each other's processors only by their having no idle time. One policy, `sys/cores/policy.go`, decides all of it.
It replaces the rules in [one-thread.md](one-thread.md), which last ran in `9921dc4`. The new ones came in `538df0c`.
[highest-rates.md](highest-rates.md) has since changed who may take a core, and restored the prefetching that was deleted here.

## The problem

Under uneven load, score p99 at finale peak was 8.5 to 9.9 ms on a quiet machine, where the disk allows 0.8 and an echo takes 0.6.
At 90,000 operations a second the board's node fell a second behind while five of eight cores idled. Its client loops left only when they took 55% of its time,
and on a saturated node they take less than that. We had measured the wrong thing: what matters is how busy the whole loop is.

## Method

Scaffolding, not kept, flipped switches every 2 s within one run, and matched the slowest 1% of updates against slow syncs, long turns and the generator's lateness.
Five nodes had 8 cores of a quiet 32-core virtual machine, with 3,000 connections and a board of 5M. A figure covers 4 to 8 s, so **a p99 moves by half from chance alone**, and only medians are fine.
Times are score p50 / p99 in ms, at 30,000 operations a second unless stated.

## Where threads run

These had cores assigned by hand, to find what is worth automating.

| design | heap as it comes | heap touched in advance | cores used |
| --- | --- | --- | --- |
| As before | 1.59 / 9.3 | 1.69 / 8.5 | 2.0 |
| Spinning, with no core of its own | 1.33 / 6.3 | | 3.9 |
| A core and spinning, but other nodes' threads may come there | 1.16 / 5.9 | | 4.1 |
| A core that all nodes keep off, without spinning | 1.29 / 4.4 | 1.13 / 3.5 | 2.0-2.6 |
| That, with spinning | 1.01 / 10.8 | 0.99 / 3.4 | 4.2-4.4 |
| That, with the client loops on the shared cores | 1.14 / 4.1 | | 4.7 |
| **The policy as built**, on another machine | 1.14 / 7.5 | 0.99 / 2.9 | 5.4 |

The 10.8 was a brief stall: the median half-second had a p99 of 2.5. At 90,000 a second the median was 43 ms as before, 32 with a core but the client loops inline, and 2.0 with them split off.

So the other nodes must keep off, and the question was how they learn to.

| way | verdict |
| --- | --- |
| Locks in a shared file | Needs no spinning. But nodes in containers share no file, and would all pick the same core, so it needs a measured fallback too |
| **A spinning core has no idle time in `/proc/stat`** | One mechanism, which also sees other programs. It costs the cores that spin: 5.4 in place of 2.0 at finale peak |

A thread spins only on time that was idle. It yields at each round, and gives the core back if it gets under 75% of it, or if the shared cores are much busier than its own.
Under a CPU quota, or with fewer than six cores, nothing spins. The balancer is told which part of a node's CPU is spinning.

A model of the policy (`policy_test.go`) caught one mistake before any cluster did. Five equal nodes that got busy together each saw idle cores and split off their
client loops, which then crowded out the main loops. A real run agreed that this is costly: the game at 80,000 went from 1.56 / 5.7 to 3.01 / 33.8 with every node split.
Now a node splits only once it has kept a core for 1.6 s or is saturated, and only if another is free.

### Is it harmless?

On a shared and noisy machine, with the data in memory, owning was switched on and off within each run. Only large differences mean anything here.

| case | owning on | off | cores used, on and off |
| --- | --- | --- | --- |
| Beside 3 busy programs on the 8 cores | 1.26 / 6.6 | 1.93 / 13.3 | 2.5, 2.1 |
| Beside 8, overloaded either way | 37 / 157 | 14 / 264 | 1.1, 1.2 |
| Ten nodes on 6 cores, game at 15,000 | 1.48 / 9.3 | 1.35 / 7.9 | 1.8, 1.7 |
| The same at 35,000 | 2.64 / 20.6 | 2.77 / 20.6 | 2.4, 2.4 |

A real container with a quota was not tried: that case rests on the model. When the hypervisor takes a quarter of a core's time, its owner gives it back too.

## Go's scheduler

The runtime preempts a goroutine that has not been rescheduled for 10 ms, even one that spends its time in system calls. That wakes another thread, which may carry the goroutine off.
If it was in a system call, the monitor thread then wakes about fifty times in a row. The loop and the log's syncer both look like that.

| every 3 ms | the nodes' context switches a second |
| --- | --- |
| Nothing | 22,000 |
| `runtime.Gosched`, which wakes a thread itself | 22,000 |
| **The runtime's `goyield`**, through a `linkname` that it promises to keep | 7,000 |

That was one run with the data in memory, overloaded in its first row. `runtime.LockOSThread` would have cost two wake-ups at each preemption, and tied coroutines to the thread. So the core follows the goroutine instead,
which checks its thread's ID at each pass. It changed threads about five times a second.

## Memory

A fresh page costs about 15 µs here, and a growing table takes hundreds at once. Touching the whole budget at the start works, as the first table shows, but makes an empty node as large as a full one.
Instead, while the heap grows, a background goroutine allocates what the next 24 s will need, puts it on huge pages, and frees it with a collection.
That gave 0.95 / 3.5, against 0.94 / 2.9 for touching everything and 1.08 / 4.3 for neither. It stays off near the memory limit and in a bulk load.

We also found that `getrandom`, which we used to take a slow fault inside a system call, now runs in the vDSO, where nothing can preempt it.

## The other changes, each by itself

| change | effect | kept |
| --- | --- | --- |
| Feeding both backups at once | p99 from 3.4, 4.3, 2.9 and 3.5 to 2.7, 2.7, 2.9 and 2.9, for a quarter more syncs | For batches of 8 entries or more, so the game pays little |
| An exact index of the connections that have writes waiting | Ends the cliff where all pipelined reads went through the log. Not timed alone | Yes |
| A hot partition's queues keep their room | They were a third of the primary's garbage | Yes |
| A logged write is decoded again at its commit | Under a backlog, misses on the kept call were about a fifth of the core's time. Not timed alone | Yes |
| Prefetching the replicas' own state, switched off | Game at 80,000: 1.56 / 5.7 to 1.58 / 6.4. At 90,000: 2.06 / 30 to 1.96 / 29 | Deleted in `80446dd` |
| Prefetching for calls, switched off | Game at 80,000: 1.56 / 5.7 to 1.90 / 38, though no change in an earlier run. Finale at 110,000: no clear change | Yes |
| Logging and sending before applying, in each turn | 1.14 to 1.17 and 0.99 to 0.96 at the median; the game a little worse | No |
| That, with replies handed over in mid-turn, and the tree prefetched during the sync | 0.02 to 0.09 ms off the median | No |
| Syncs at least 600 µs apart | Game: a third fewer syncs and 0.3 of a core less, for 0.04 ms. At 400 µs the finale's median rose by 0.13 ms | No. It may pay on small machines |
| Turns of 0.6 ms, not 2 | Worse at 110,000 | No |

## What is left, beside the roofline

The roofline is a p99 of 0.55 to 0.8 ms and 270,000 finale operations a second. It assumes lone updates, and the load is not like that. One send in ten is a clump of up to 160 updates from one server,
and the largest clumps hold far more than 1% of all updates. By estimate such a clump takes 0.3 ms in the generator and sockets, 0.3 to parse and admit, 0.6 for the sync under way and its own, and 0.6 to apply.
That is 1.8 ms with no bad luck. In the traces a sync of over 0.8 ms was behind a third to two thirds of the slowest 1%.

This is the board's core at 100,000 a second, with the sockets elsewhere:

| part | µs an operation |
| --- | --- |
| Applying updates | 1.3 |
| Prefetching | 0.8 |
| Admitting calls | 0.3 |
| Ranks and pages | 0.4 |
| Sending to backups, reading their answers, waking the syncer | 2.0, which shrinks as turns grow |

Peaks double the rate, so a search can reach only about half of what the core can do. Ranks and pages are too small a part to pay for a second thread on the tree, and that was not built.
In the game a loop spends 36 µs on an operation, of which 25 are in the kernel's sockets. Five such loops fill up before the other three cores do, and moving their sockets to those cores lost, as above.

We had expected a shorter turn, or sending earlier in it, to matter. Neither did: a clump arrives, commits and is answered as one piece.

## Beside Valkey

The first closing comparison failed. Its machine's host was starved of CPU, three of four runs timed out, and the fourth gave only a game rate of 52,000, with Valkey running on other cores.

The second alternated default Valkey and Tallow at 9e0c506, three times each. [Performance](../docs/performance.md) has the method and the latencies at peak. These are all the trials that ended, in order,
as thousands of operations a second and then p99 in ms. A search was cut off unless its last hold is within 10 ms.

| workload | system, run | 2 s trials | 30 s holds |
| --- | --- | --- | --- |
| finale | Tallow, 1 | 80: 9.86, 160: 729.09, 120: 147.46, 100: 21.50, 90: 15.68, 85: 7.13, 87.5: 19.20 | 85: 24.45 |
| finale | Tallow, 2 | 80: 7.52, 160: 522.24, 120: 45.82, 100: 16.64, 90: 11.33, 85: 5.57, 87.5: 5.82 | 87.5: 13.31, 80.5: 8.32 |
| finale | Tallow, 3 | 80: 37.89, 40: 3.13, 60: 3.77, 70: 5.34, 75: 6.50, 77.5: 4.58 | 77.5: 10.18, 71.3: 12.99 |
| finale | Default Valkey, 1 | 40: 12.73, 20: 1294.34, 10: 8.89, 15: 4.83, 17.5: 1.70, 18.75: 1.39, 19.375: 1.62 | 19.375: 1.80 |
| finale | Default Valkey, 2 | 40: 2.59, 80: 1761.28, 60: 42.49, 50: 26.88, 45: 22.78, 42.5: 24.06, 41.25: 13.12 | 40: 12.35 |
| finale | Default Valkey, 3 | 40: 2.16, 80: 38.91, 60: 18.05, 50: 10.05, 45: 2.19, 47.5: 4.74, 48.75: 1368.06 | 47.5: 17.41 |
| game | Tallow, 1 | 80: 26.75, 40: 5.47, 60: 3.82, 70: 12.54, 65: 6.05, 67.5: 8.32 | 67.5: 5.21 |
| game | Tallow, 2 | 80: 25.47, 40: 4.58, 60: 71.68, 50: 3.41, 55: 3.57, 57.5: 4.64 | 57.5: 4.25 |
| game | Tallow, 3 | 80: 13.50, 40: 9.54, 60: 4.80, 70: 8.45, 75: 9.86, 77.5: 11.07 | 75: 14.65 |
| game | Default Valkey, 1 | 80: 4.54, 160: 43.26, 120: 24.96, 100: 14.59, 90: 6.91, 95: 10.75, 92.5: 6.37 | 92.5: 11.20 |
| game | Default Valkey, 2 | 80: 3.34, 160: 32.51, 120: 32.13, 100: 17.41, 90: 5.25, 95: 21.50, 92.5: 4.70 | 92.5: 10.43 |
| game | Default Valkey, 3 | 80: 1.94, 160: 33.28, 120: 16.77, 100: 9.34, 110: 18.56, 105: 15.10 | 100: 12.93 |

Tallow's finale rate is about twice Valkey's in short trials, and its game rate three quarters. Its score p99 at peak is 1.3 times Valkey's, and far from the roofline.
We had hoped that 2 s trials would find a rate that holds. Nine of twelve did not, and the time limit left room for only one or two holds, so the ratio of sustained rates is still unknown.

One thing is unexplained. In every run the controllers logged 15 to 17 failover steps between the end of the load and the first search, though no request at peak failed or was resent. The logs were not kept.
