# The write path of one hot board

**Runs are gone: [bundles](bundles.md) replaced them, and the checks once a turn.**

**Decision:** consecutive entries on one key share a transaction, and each still goes through the whole of the ordinary code. The tree has since [left the core](tree-off-core.md).

## The problem, and the floor

The event asks for 100,000 updates a second on one board, and nearly twice that in peaks, so a core has 5 µs for each and for its share of the reads.
At 40M members an update took about 3.9 µs on an AMD EPYC virtual machine, at 258,000 pipelined updates a second:

| stage | µs | floor, estimated |
| --- | --- | --- |
| Tree, with its prefetch | 1.4 | 0.9: nine pages at about 80 ns each, even when they overlap, and the search |
| Transaction, key record, coroutine | 0.55 | 0.1 |
| Request ID | 0.35 | 0.15 |
| Decoding, three times | 0.25 | 0.1 |
| Admission, queues, handler, reply | 1.0 | 0.4 |
| Log and peers | 0.3 | Reached |

The 80 ns fits page walks under nested paging better than memory's latency. The machine has no counters to prove that.

## Each change by itself

The machine was too busy to compare runs. So one process switched each change off and on every 20 batches of 16 calls, on 5M members. These are the median batch's µs a call in the engine, with the profiler on.
`BenchmarkFinaleBatches` has the same driver, without the switches.

| without | lone `ONCE ZINCRBY` | block of ten under one ID |
| --- | --- | --- |
| Nothing | 2.96 | 27.5 |
| Runs | 3.36 | 29.1 |
| Inserting into the leaf that the prefetch found | 3.14 | 28.4 |
| Prefetching every command of a block, and not only the first | | 47.5 |

| change | effect |
| --- | --- |
| Leaves numbered by their place, with no table of pointers | At 40M a collection takes 15 ms, not 23, and a rank a tenth less. A prefetched increment gains nothing that we could resolve |
| Disks, memory and grants checked once a turn | `Admit` fell from about 0.10 to 0.07 µs in two profiles, which is near the noise. We had expected 0.9 |
| A call decoded once for its preview and its applying | Not measured alone. The primary still decodes it for admission too: by the commit that has left the cache |
| Busy queues keep their buffers | Growing queues made a third of an overloaded primary's garbage. Not measured afterwards |
| A tree is prefetched for reading, not for writing | Not measured. Readers on several threads would take its top from each other |
| A tick prefetches its replicas | The tick was 1.3 µs of a game operation. Not measured afterwards |
| `TALLOW CONCURRENT` | See below. Not measured alone |

## How a run works

We weighed three designs.

| design | verdict |
| --- | --- |
| A path of its own for `ZINCRBY` | Limits, `FREEZE`, expiry, locks and grants would all be written twice |
| One commit for the run | A request ID can't be taken back, so a refusal in the middle would need savepoints in every structure |
| **Commit each entry, but carry the key's record to the next** | Any command gains, and rollback is unchanged |

A run stays within one `Try` of its coroutine, so no layer is cut while a record is carried. An entry that would pause, meets a lock or exceeds its grant is taken back, and runs alone.
`TestNoOutcomeDependsOnWhereRunsAreCut` compares replies, meters, grants and digests under random cuts. It showed one older difference, which decides nothing:
a primary runs a refused read under an ID twice, so its meter reads more than a backup's.

## Reads that went through the log

In an overloaded event, half of the time in runs was spent on reads. A node logged any read whose connection had a write in the log, so their share grew with the wait, and a peak fed itself.
Yet the Go client's lone calls are concurrent. `TALLOW RUNS` promises order, so the client now says `TALLOW CONCURRENT` as well. A read of a stream, or of a stock client's pipeline, is still logged.

## A long run

One engine applied 100,000 updates a second to 40M members for 20 minutes, on a real disk, with IDs kept for ten. It never fell behind.
From the twelfth minute the store stayed between 3.2 and 4.0 GB, compaction debt between 0.6 and 1.5 GB, and Pebble wrote about 19 MB a second. So pacing and expiry needed no change.

The index of IDs covers a minute at that rate. An older ID had the core search 50,000 records, mostly from the disk, and the eighth such had it index them.
An index for all ten minutes would take 660 MB. So a loader now indexes the half second in question, and the core only swaps the table in.

The window stays at 4,096 entries. At these costs its other bound, 10 ms of work, is about the same, and 99% of syncs took under 4 ms.

## The whole cluster

Three nodes on 22 cores of another such machine, 5M members, the finale at 150,000 a second, of which 100,000 are updates. Three alternating runs of 12 s. The new build has the socket threads too.

| | `0cd3c24` | `44996dc` |
| --- | --- | --- |
| Update p50, ms | 33, 23, 10 | 3.3, 3.2, 3.9 |
| Update p99, ms | 334, 272, 301 | 57, 49, 55 |
| Rank p99, ms | 367, 322, 313 | 18, 21, 18 |
| Requests that failed | 288,798; 178,039; 110,320 | 0 |
| Pipelined updates, thousands a second | 142, 171, 151 | 172, 175, 183 |
| Longest gap when the primary is killed, ms | | 58, 49, 72 |
| Longest wait after that, ms | | 178, 208, 1,434 |

There an update's applying took about 5 µs, against 3.1 on the first machine, and readers and the core together spun on the board's lock for 0.6 of a core.
We don't know why it is slower. Spinning threads on the other half of a physical core, and caches that are further apart, are both likely.

## Why the tree got no thread at first

On the first machine the core looked about full at the event's peak, while the generator needed 23 µs an operation and would fill its ten cores first. We took the core for the lesser limit.
The second machine showed that to be wrong, too late to build it. Tree and prefetch are over half of applying there, so their own thread was the next step.

It is harder than it looks. A reply needs the old score, which lies in a leaf that the thread would be changing, and readers need the tree whole at the end of each run.
We thought that the score would have to lie beside the name too, for 8 bytes a member. [It need not](tree-off-core.md).

## Tried and dropped

| idea | result, against 2.89 µs |
| --- | --- |
| Prefetch only the first line of the destination, and the rest as the update begins | 2.91 |
| Prefetch only the source leaf's refs and one score | 2.99 |
| Prefetch twice as many slots of the hash tables | No change |
| Don't prefetch a leaf again when it is used | No change, and 3% worse for blocks |

## The mixed game

At 100,000 a second on five nodes an operation took 19 µs on the sockets' side, 14 on the core and 2.5 in the log's syncer. The core's share is flat, and nearly all the first touch of a partition's and a key's memory.
With 4,096 partitions a run there has one entry. Only the tick was a single cost of over 1 µs, and sending to peers took 0.8. So syncs and rounds were left as they are, and this work does not bring the game to twice Valkey's rate.
