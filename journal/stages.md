# Where the time goes

While updates waited 4 s at a gateway, `tallow top` showed a p99 of 8 ms and the slow log was empty. And a table of a commit's stages needed a special build, with all processes on one clock.

Now sampled requests carry a trace (`internal/base/stages`). One mechanism gives [the table of stages and the log of slow waits](../docs/operations.md#slow-waits).

| choice | why |
| --- | --- |
| Samples, not a stamp on every request | Stamps would add two cache lines to every request. A request that is not sampled costs a few comparisons. Neither cost was timed |
| One in N at random, with a weight | One request at a time, or one each millisecond, would see too few in a stall and only the first of each burst. N follows the rate, so a quiet server traces everything |
| Groups by total time | The percentiles of each stage don't add up. A group keeps its stages' sums, so the slowest 1% has its own table |
| One clock | The primary charges the disk, the first backup and the commit in turn, so each shows only what it added |

The price is that a busy server can miss a lone slow request, and that the wait in the kernel shows only while many sockets are ready. A client's latency less the total is that wait and the network.
A backup reports no stages of its own: `tallow_log_sync_seconds` has its disk.

## An update's stages, beside their floors

Four runs of `scripts/waits.sh finale` with the changes below, and four of `scripts/floor.sh`, on quiet 32-core virtual machines that withheld no CPU. One of the echo's runs was on the same machine as the finale's.
The figures are means of the runs, in µs. The echo has the finale's rate of bursts, but each is one message.

| stage | typical | floor | ratio | slowest 1% | floor | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Connection and inbox. The floor has the client's send too | 60 | 51 | 1.2 | 415 | 129 | 3.2 |
| Until the frames have left | 63 | 52 | 1.2 | 285 | 59 | 4.9 |
| The primary's disk | 428 | 349 | 1.2 | 772 | 657 | 1.2 |
| A backup's answer, after that | 101 | 34 | **3.0** | 369 | 101 | 3.7 |
| Apply | 42 | none | | 168 | none | |
| Return and reply | 65 | 13 | **4.9** | 604 | 43 | 14 |
| **As the client saw it: p50, and p99** | **800** | **500** | **1.6** | **1,970** | **865** | **2.3** |

The four p99s were 1.74, 1.94, 1.96 and 2.24 ms. On another such machine, one run of 0.4.0 had 4.08 and one of Valkey 0.99.
**So three runs of four are under half of 0.4.0's, and the target of 1.5 times Valkey's is missed.** Three stages of a typical update are within a third of their floors, and the others are not.
In the slowest 1% only the disk is. About two thirds of those updates meet a turn of the core of over 0.5 ms, against 3% of all updates. We took most of those turns for the largest bursts, but [the core ran for only half of them](pinned-threads.md).

## Why some runs were much worse

We had suspected a regression between [two sets of runs](threads-in-the-way.md#four-builds-in-turn). The code between them changed only how refusals drain. But a node could stay for a whole run with the wrong socket threads.
Scaffolding, not kept, noted each plan and each background job beside every update's wait.

| the primary's socket threads | runs | p99 in ms |
| --- | --- | --- |
| Two that spin | 5 | 1.70, 1.87, 1.90, 1.90, 1.98 |
| They slept for 82% of the core's turns. That run did not note how many there were | 1 | 3.76 |
| None | 1 | 2.59 |

- **Four that sleep.** Twenty milliseconds of catching up start four threads, which were kept for 5 to 10 s. That happened 5 times in one run of 45 s. A node now goes back to two after half a second, if those may spin.
- **None.** Threads start when the core's mean pass is long, and thousands of empty passes hid the bursts. The mean is now weighted by length.
  With its threads taken away every 3 s, a node was without them for 23% of the time before, and 4% after. **That one pair shows no gain in the p99**, which was 2.46 and 2.65, with stalls in both.

Neither rule was timed at higher rates or on other workloads.

## Each change by itself

Switches flipped at random every 250 ms, in runs of 45 s. Each cell is one run's p50 in ms, and in brackets the median stretch's p99, without and with the change. The other switches flipped meanwhile.

| change | runs | verdict |
| --- | --- | --- |
| [Commit on a quorum](sent-to-all.md), not on all replicas | 0.91 (2.16) to 0.76 (1.67); 0.90 (1.97) to 0.78 (1.60) | As built. The whole p99 fell from 3.20 to 2.07, and from 2.36 to 1.92 |
| Two socket threads that spin, not four that sleep | 1.00 (2.44) to 0.89 (1.93) | Built, as above |
| The primary's first writer spins | 0.85 (1.97) to 0.81 (1.84); 0.85 (1.88) to 0.82 (1.66); 0.97 (2.30) to 0.92 (1.96) | A gain, but for a fourth core that spins. Not built |
| A backup offers its core when it wakes | 0.82 (2.01) to 0.84 (1.89); 0.85 (1.79) to 0.83 (1.75); 0.95 (2.14) to 0.93 (2.00) | Slight. Not built |
| A backup gives way while it applies | 0.84 (1.96) to 0.82 (1.84); 0.84 (1.78) to 0.84 (1.75); 0.95 (2.12) to 0.93 (2.07) | Slight. Not built |
| One commit at a time at a backup | 0.80 (1.83) to 0.86 (1.97); 0.83 (1.75) to 0.84 (1.76) | Worse |

One whole run with the third, fourth and fifth together had 0.83 and 1.99 ms, which is no better than without them.

## Beside 0.4.0 and Valkey

Six rounds of 0.4.0, Valkey 9.1 and the new build in turn, on two quiet machines: three at cfc8481a, and three at a7c88a7a. Each ran `scripts/waits.sh finale`, for 8 s at each rate, on one load of 5 million members. Every score was exact.
These are the updates' p99s in ms, in the order of the rounds. A star marks a run that the report calls void, for stolen CPU or a late generator.

| a second | | p99s | median |
| --- | --- | --- | --- |
| 30,000 | New | 3.10, 2.48, 6.97*, 1.99, 2.72, 4.42 | 2.9 |
| | 0.4.0 | 4.64, 4.83, 19.3*, 5.21, 4.29, 4.48 | 4.7 |
| | Valkey | 1.01, 1.12, 9.66*, 1.17, 0.92, 1.33 | 1.1 |
| 45,000 | New | 5.82, 3.04, 6.30*, 3.18, 5.31, 9.98 | 5.6 |
| | Valkey | 1.70, 4.45, 18.7, 3.74, 5.18, 10.7 | 4.8 |
| 60,000 | New | 4.22, 5.54, 10.8, 45.8*, 4.74, 4.61 | 5.1 |
| | Valkey | 14.8, 17.0, 34.8, 17.0, 51.7, 23.3 | 20 |
| 80,000 | New | 11.7, 9.54, 16.4, 40.2*, 25.5*, 42.0 | 21 |
| | Valkey | 40.7, 30.0, 3,830, 23.8, 30.1, 96.3 | 35 |

**The p99 is 0.6 of 0.4.0's, and so not halved.** It is worse than in the four runs [above](#an-updates-stages-beside-their-floors), which were on other machines.
In several of Tallow's runs, and one of 0.4.0's, the generator itself stood still for 10 to 50 ms with no CPU stolen. It never did beside Valkey, and we have not found why.
Valkey did better [on 2 million members](logged-reads.md#the-rates).
