# An hour of cold data: garbage, and what bounds the p99

## The problem

In [an hour at 12 GB a node](sizing-runs.md#an-hour-at-12-gb-a-node) the folder had grown by 8% without levelling off, and no metric told new data from garbage.
Without the page cache the p99 was 11 to 16 ms, and the goal is 10.

## Garbage

The new metrics `store_data_bytes`, `store_table_bytes` and `store_garbage_bytes` answered the first question in minutes. At 9,000 operations a second the game adds 3 MiB of data a minute to each node, since it never trims a history.
It makes 44 MiB of garbage a minute: each flush writes 7.7 MB of active players' values, and the next few flushes replace nearly all of them. The few that stay keep the file alive.
Pebble rewrote no blob file until a tenth of all of them was garbage. That works out at half an hour for a node of 10 GB, and 3 GB of garbage on one of 30.

| target for garbage | why not, or why |
| --- | --- |
| A tenth, as before | It keeps gigabytes that cost next to nothing to free |
| A hundredth | Where writes are scattered, a rewrite copies 50 to 100 bytes for each that it frees. `TestScatteredGarbageIsLeftToGather` fails with it |
| A limit for each file | It is the right rule, but Pebble takes only a target for the total |
| Step up after a costly rewrite, and down after a cheap one | It was written and not run. It makes 22 costly rewrites after each start if writes are scattered |
| **A fifth of the share that the last rewrite copied, from 1% to 10%** | Scattered writes get the old target after one rewrite. The game settled at 3 to 4% |

Pebble wrote 1.1 MB/s before the rewrites began, and 1.4 with them. The old target would have cost a little less, since files get deader with age. It was not run beside the new one.

## The p99

A trace showed that a woken goroutine waited 2.6 ms at the p99, and 60% of all such waiting was for one of Go's five processors. A load keeps its processor in `pread` until the runtime's monitor takes it away.
That looked like the cause, and was not. The commit "Try reads that give up their processor while they wait" reads with `RWF_NOWAIT`, and hands the processor over if that misses.
In the trace the wait for processors fell from 1,680 ms in six seconds to 125. Runs taken in turn seemed to agree, at 7.5 and 13.4 ms against 10.7 and 18.2, but they followed the host's load.

So two clusters ran at the same moment, each on five cores of its own, and swapped roles between runs. Each had three nodes of 256 MiB with 0.9 GB. These are p99s of all operations in runs of 12 s, in ms.

| one cluster | the other | pairs |
| --- | --- | --- |
| As it is | Reads hand over their processor | 18.4 and 21.3, 7.3 and 8.5, 8.3 and 10.9, 10.9 and 12.5 |
| As it is, with 60% cold reads | The same, and they hand over | 11.8 and 13.8, 21.5 and 38.7, 31.2 and 22.0, 17.8 and 18.7 |
| `GOMAXPROCS=12` | Reads hand over their processor | 8.5 and 9.0, 11.9 and 12.4, 8.8 and 9.7, 11.5 and 11.3 |
| As it is | With the page cache | 12.7 and 10.9, 10.1 and 9.3 |
| As it is | The same rate with no cold login, and with the page cache | 11.2 and 8.3, 16.3 and 12.0 |
| As it is | An echo | 12.1 and 3.0 |

The handover lost seven of eight pairs, and was dropped. It wakes one more thread for each read, and here threads are what waits: a node's spent longer in the kernel's queues than running, with the cores 60% busy.
Cold data makes about a quarter of the p99. The rest is what any request pays on this machine, for wake-ups and for the log's sync.
