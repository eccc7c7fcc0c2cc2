# Reads and writes that are spread over many partitions

**Decision:** a large batch of reads begins its round early, and a write gives its replicas fewer steps. The first gained a fifth. The second gained little, and spread writes stay far above their floor.

All runs were of `tallow dev` in memory, on six cores of a busy machine, with 200,000 keys and every reply checked. Clusters of each build ran side by side and took turns.

## Early rounds

A node ran a whole batch of reads, and only then asked for the echo that confirms them. Its backup ran its own batch before it answered. R4 needs only a round that begins after the read *arrives*.

So a node now runs the first 32 requests, which shows which peers to ask. If many reads follow, it sends the rounds and the echoes that it owes, and the rest of the batch shares those rounds. Submitting applies nothing, so each read sees what it would have seen before.
A prototype asked the best-ranked peer before any read had run. That is a guess, and with a dozen peers often a wrong one.

| connections × pipeline, 64 partitions | before | after |
| --- | --- | --- |
| 48 × 32 | 371 (332 to 408) | 469 (384 to 529) |
| 48 × 16 | 302 (267 to 374) | 365 (342 to 428) |
| 12 × 32 | 258 (182 to 457) | 280 (234 to 477) |
| 6 × 64 | 531 (267 to 546) | 520 (249 to 566) |
| 3 × 128 | 420 (324 to 453) | 490 (297 to 509) |

These are thousands of GETs a second: the median and range of seven turns of 0.6 s. With 4,096 partitions, three turns at about 600,000 showed no gain. The loops were then 95% busy, so there was no wait to hide.
The simulator begins rounds early in half of its pipelines. It catches an early round that confirms later reads within 40 seeds.

## Steps

A write took ten steps on its three replicas: one for each append, sync and ack, and one more at each backup to put its applying off. Now the protocol does its part at the event, and the service gets a step only to propose or apply. That leaves four.

We guessed that steps were the cost. They were not: the first touch of a replica in each phase misses the cache, whether or not a step follows. A write touches about 40 cache lines at its primary, at five different times.

CPU for each SET moved between 23 and 37 µs with the machine's load, which hid every change. So the table gives the core's time outside applying, admitting and the log, as a multiple of the time spent parsing in the same profile. There were 4,096 partitions.

| | two profiles | of all CPU |
| --- | --- | --- |
| Before | 6.0, 5.7 | 35% |
| Four steps | 5.7, 5.5 | 34% |
| And each message decoded once, services prefetched for ticks, and smaller followers | 5.6, 5.3 | 33% |
| Four steps, and backups that gather 16 entries before they apply. Not kept | 5.0, 4.8 | 31% |

Gathering saved about 6% of all CPU, and only where a node has thousands of replicas that are all written. It would leave each backup up to a second behind, which reads at backups, audits and handovers must then allow for.

**What stands in the way.** This work is still about 8 µs of a SET's 24, against a floor of 1. A fifth of it is waiting for prefetches. Only fewer visits would remove that, such as one ack for a whole round, or fewer replicas on a node.

## Packets for a hot update

In a finale of 19,500 updates and 10,000 reads a second, the primary and its backups exchanged 3,900 packets a second, or 0.2 for each update. Before commits [stopped waiting for the slower backup](sent-to-all.md) it was 3,200, in larger batches. Each is one run, counted by `ss`.
A batch takes one frame to each backup and one back, and the commit point, the reads' rounds and the marks all travel in those. Only the 14% that are bare TCP acknowledgements carry nothing. So nothing was cut.
