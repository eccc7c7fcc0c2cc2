# An hour of cold data: garbage, and what bounds the p99

## The problem

In [an hour at 12 GB a node](sizing-runs.md#an-hour-at-12-gb-a-node) the folder had grown by 8% without levelling off, and no metric told new data from garbage.
Without the page cache the p99 was 11 to 16 ms, and the goal is 10. Those runs had 4.4 GB a node. On a quiet machine they had once given 3.6 to 5.0 ms, and on a starved one 508.

## The hour

Three nodes each held 2.4 million veterans and a board of a million, 10 GiB in 64 partitions. Each had `--memory 768MiB`, about as 2 GiB is to 30 GB. They were restarted with their files uncached, and were healthy in 1.3 s.
Then 300 game servers sent 9,000 operations a second, a customer's share for three nodes, in twelve runs of five minutes with `--uncache`. A fifth were the reads of cold logins, and 24,000 players were active.
For the same load, run `PLAYERS=2400000 MEMORY=768MiB RATE=9000 PHASES="quiet quiet ..." scripts/soak.sh`.

Nodes and generator shared five cores of a virtual machine whose other cores and disk were very busy. So probes timed a synced write and a direct read of their own, 50 times a second.
The build had the new target for garbage, and also the handover that was later dropped. [cold-hour.csv](cold-hour.csv) has every minute. Here the waits are medians of the minutes' p99s, and the sizes are the nodes' mean at the end.

| minutes | all operations, ms | score updates | the probe's sync | store, MiB | data, uncompressed | garbage, uncompressed |
| --- | --- | --- | --- | --- | --- | --- |
| Start | | | | 9,650 | 10,230 | 115 |
| 1 to 10 | 13 | 11 | 3.4 | 9,943 | 10,262 | 345 |
| 11 to 20 | 21 | 22 | 7.0 | 10,026 | 10,294 | 375 |
| 21 to 30 | 23 | 27 | 11.4 | 10,091 | 10,326 | 393 |
| 31 to 40 | 35 | 35 | 6.8 | 10,502 | 10,357 | 821 |
| 41 to 50 | 26 | 23 | 4.8 | 10,736 | 10,389 | 1,001 |
| 51 to 60 | 32 | 29 | 7.3 | 10,845 | 10,421 | 1,137 |

None of 32 million operations failed or was wrong, and all 8.4 million acknowledged writes were accounted for. Memory peaked at 735 MiB. Compaction debt stayed under 700 MiB, without a trend.

**The goal of 10 ms was missed.** The median minute had 26 ms, and the worst 285. Three minutes met it, at 7.9 to 8.7, and they were the three in which the probe synced fastest. Every minute over 41 ms had a probe over 60.
The disk does not explain the second half, where the p50 doubled. The generator then needed 18% more CPU for the same work, and a node that compacted no more than before 14% more, which points to the host. It was not proved.

**The store grew by 12%, of which 2% was data.** Two nodes had reached the ceiling for garbage, and swung between 9 and 13% of their blob files. The third had not yet.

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
| **A fifth of the share that the last rewrite copied, from 1% to 10%** | Scattered writes get the old target after one rewrite. The game stayed at 3 to 4% until the regrouping below |

Pebble wrote 1.1 MB/s before the rewrites began, and 1.4 with them. The old target would have cost a little less, since files get deader with age. It was not run beside the new one.

### Regrouping

After half an hour the garbage looked level, and that was a wrong guess. Pebble copies a compaction's values to new blob files once its tables refer to more than `MaxBlobReferenceDepth` of them, here 1,000.
The load had made 740, and each flush adds one. From minute 32 compactions into the lowest level began to write blob files, in bursts of about 5 MB/s. That fits this limit, though the depths themselves were not read.
Each of the load's files spans all keys, so this leaves a little garbage in every one, which is the costly kind. The target went to a tenth, as it should.

So the new target does not lower the peak after a bulk load. The limit was left alone, since nothing else bounds the number of blob files.
Regrouped files hold one range of keys and should die whole the next time, but to see that would take about eight hours.

## The p99

A trace showed that a woken goroutine waited 2.6 ms at the p99, and 60% of all such waiting was for one of Go's five processors. A load keeps its processor in `pread` until the runtime's monitor takes it away.
That looked like the cause, and was not. Commit `cb2471d7` reads with `RWF_NOWAIT`, and hands the processor over if that misses.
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

The pairs were small, and the question is open for the first seconds of a large node, when every read is cold. After the hour, the build without the handover was started on the same data.
Its p99 was 360, 100 and 49 ms in the first three spans of ten seconds, and 25 later, with the cores 80% busy and the nodes unevenly loaded. Before the hour, a build without it had 18 ms over its first three minutes.
