# Large results are streamed to the disk

## The problem

No command could archive a board of 5M members. `COPY`, `ZUNIONSTORE`, `ZRANGESTORE` and `ZREMRANGEBYRANK` were all refused, since their results passed through the
change set. A prototype without the refusals took 886 MiB for the `COPY`, and 481 MiB and 5 s to remove half in place, on every replica.

## The design

Sets and sorted sets lie in Pebble in one hash order. So a job reads snapshots of the sources, and writes finished tables under a new generation
(`records/job.go`). A combination is a merge, and a range is a filter between two members. The header is committed with the entry, as any other.
Logical sizes choose the path, and both paths give the same data, so the tests lower the threshold to 1, 2 or 3 elements and compare with Valkey and with a twin.

**The merge takes a window of the hash order at a time.** An iterator for each source would hold a bucket and a table of each level open for all of them,
and a union may name thousands. A window has about 16,000 members of all sources together, and only one source is open at once.

**Ranks are found on the disk.** The first plan took a range's two ends from the tree. But a node of 2 GiB has 780 MiB for trees, a live board takes 324, and an
archive takes 400 while it is built. Cutting a union would have evicted the live board on every backup that has one, and a backup cannot refuse. The disk's order is by hash, so
its first 65,536 members are a fair sample, and selection after Floyd and Rivest needs one or two passes. Scores are counted in the same way when the tree has no room.

**A `COPY` commits before it is written.** Its header is known at once. Two ways to keep the board's writers going were weighed, and only the second was built.

| way | for | against |
| --- | --- | --- |
| Copy ahead of logging, and add the changes made meanwhile when the entry is applied | No header ever lacks its records | Backups start only when the entry comes, and lag by the whole copy. A generation must be reserved in the saved state |
| Commit at once, and hold back the stripe's layers until the job ends | All replicas go on, and a crash just replays the entry | Changes pile up meanwhile, so at most four copies of up to 1 GiB may do it |

[A huge board](huge-board.md#copy) later removed the limit of 1 GiB.

The same hold settled rollbacks. An earlier draft published tables on the committer, so that the clearing of a cancelled result would follow them. That could
deadlock, because the committer waits for the core. Now a Tx that ends before its job, in either way, holds the stripe, and a rollback uses up the generation.

## The live board keeps its memory

Eviction was by age, and a set being built counted first, so the only resident board went. Now a big set under sustained writes goes last,
and the primary refuses a call that would displace it, unless that call adds scores. A call's first round of loads stops at the header, since only that tells whether the tree is needed and fits.

## What went wrong

- The first run through the gateway answered `UNKNOWN` to the union after 4 s, while the primary was still writing it. A bulk command that was sent in time now outlasts the client's timeout, and the client pings the node meanwhile.
- A flush waited for every stripe, so one slow copy would have stopped log trimming and reclaiming for the whole node. It now passes over a held stripe, unless someone waits for it.
- At first one write made a board live, and four boards that used to take turns in memory got `OOM` on reads. It now takes 1,000 writes without a pause of 5 s.
- A slack of 8 MiB for small builds beside live boards let a cache of 2 MiB stay over its budget for good. An existing test caught it.

## Results

`scripts/season.sh` times these on boards of 5M members, through a gateway, while the full finale runs on another partition of the same primary.
The figures are with default settings and five nodes on 8 cores of an AMD EPYC. Those for the copy and the union are the range of two rounds. The others are from one earlier run.

| command | time | first read of the result |
| --- | --- | --- |
| `COPY` | 1.7 to 1.9 s | 1.4 s |
| `ZUNIONSTORE` of two, with 7.5M in the result | 4.4 to 4.5 s | 1.8 to 2.3 s |
| `ZRANGESTORE` of all | 1.9 s | 1.8 s |
| `ZREMRANGEBYRANK` of half | 2.1 s | 0.7 s |

| the finale | score p99 | longest wait | longest gap |
| --- | --- | --- | --- |
| For 17 s, with the copy, the union and their first reads | 3.9 to 5.0 ms | 13 ms | 9 to 14 ms |
| For 6 s, while its own board is copied in 2.3 s | 12.5 ms | 37 ms | 25 ms |

In the earlier run, on a quiet machine, the finale's p99 beside the season's end was 9.5 ms, so it meets its 10 ms thinly:
three of those 22 seconds had a p99 of 12 to 22 ms, and the worst seems to be a first read. No failover happened, and the largest node peaked at 1,912 of its 2,048 MiB.
On seven cores of a busy machine the same run had 7 ms alone and 19 ms beside the season's end.

## Room for the union's first read

The live board takes 324 MiB and the union 600 while it is built, against the 780 that sorted sets have in 2 GiB. But the cache has 1,041, and the finale needs few records.
Raising the share for good would have left an idle archive in the records' room for eight minutes, so the archive comes as a guest, and leaves after 5 s without use. The largest node then peaked at 1,792 MiB.

## Widening the tail's margin

I suspected the first read's four goroutines, and the jobs' competing with the loops on equal terms. The tag `season-priorities` tries four ways in turn on one cluster, each for 17 s with a copy, a union and their first reads.

| background work | score p99 on 8 quiet cores, ms | union, s | its first read, s | p99 on 6 cores of a busy machine, ms |
| --- | --- | --- | --- | --- |
| As it was | 3.9, 5.0 | 4.4, 4.5 | 2.3, 1.8 | 53, 183 |
| Trees built on one goroutine | 4.7, 4.1 | 4.1, 4.4 | 2.6, 2.7 | 49 |
| And threads at nice 10, as batch work | 7.3, 3.8 | 4.3, 4.2 | 2.5, 2.4 | 16, 23, 29 |
| And in the idle class | 4.1, 3.7 | 4.9, 4.8 | 2.8, 2.6 | 17 |

On quiet cores none is better, so none was kept. The fall from 9.5 ms came with other changes, probably those to commits on a hot partition and to the deletion of files, and was not taken apart.
A lower priority does seem to help where cores are short. Its risk is that a saturated machine starves the job, and with it the partition, and that the collector waits for a starved thread. That needs measuring first.

## Not done

A small range by score or name of a board that has no room is refused, and not read from the disk.
