# Living with a board of 40 million

## The problem

At 0cd3c24 such a board stalled its updates for 14 s during a `COPY` and for 20 s after a full restart. It took 110 resident bytes a member, and 43 s to move at a fifth of the event's updates.

## Results

Three runs of `scripts/hugeboard.sh --seconds 9 restart copy move` at 3142559, on a quiet 32-core EPYC virtual machine. Four nodes shared 22 cores and one disk, beside 100,000 updates and 50,000 reads a second.
The third had `--copy-rate 512MiB`. They did not alternate with 0cd3c24, and the final comparison of the board was made only in a run at 5M.

| | goal | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| `COPY`: longest gap in acknowledged updates, ms | 50 | 15 | 9 | 6 |
| `COPY`: longest wait of one update, ms | | 139 | 210 | 89 |
| `COPY`: its length, s | | 9.4 | 8.4 | 9.1 |
| Restart after `kill -9`, to the first update, s | 5 | 5.7 | 5.3 | 4.8 |
| Resident bytes a member, after the copy / after the move, largest node | 75 | 71 / 73 | 71 / 78 | 70 / 81 |
| Move, s | 30 | 33.4 | 34.0 | 32.2 |
| Move: longest gap / longest wait, ms | 100 | 20 / 2,195 | 17 / 3,310 | 19 / 211 |

That load is near what this build carries: with nothing else going on, a second's longest wait was mostly 20 to 120 ms. It ended 25 s into each move, so a move under lasting load takes longer.
And the partition held under three minutes of request IDs. Ten minutes would add 2.2 GB to a stream of 1 GB.

At 5M, on 10 cores of a busy host, three alternating restarts took 2.5, 2.3 and 2.7 s before these changes, and 1.9, 2.0 and 2.3 after. The goal of 1.5 s is missed. In two later restarts on 12 cores, of 1.9 and 1.4 s, the log took 0.2 to 0.3 s to open, the store up to 0.4, and the tree 0.8 to 1.0.

## COPY

The floor is no stall: the entry writes one header. A copy of up to 1 GiB already committed at once, and held its stripe's later layers back from Pebble until its job had ended.
A larger one kept the partition, since those layers counted towards the node's backlog of 64 MiB, which 100,000 updates a second fill in 5 s.

| option | verdict |
| --- | --- |
| Both keys share the old records, and each gets a generation of changes on top | Not built. It needs a new format, reference counts, and a job that flattens the chains anyway |
| A durable note of the copy, with each member's old score saved at its first change | Not built. A new format too, and only for sorted sets |
| **Held layers get an allowance of their own, an eighth of the cache** | Chosen. Nothing stored or logged changes, so crashes, failovers and snapshots work as they did |

The largest board and the allowance both grow with `--memory`. At 8 GiB it covers about 40 s of the event, against a copy of 9 s. Past it only the held stripes wait.
The job now copies whole buckets. What is left is Pebble's: decompressing, merging and compressing took 18, 19 and 24% of it. A second copy shares the held layers and sorts them off the core.
A snapshot that is opened meanwhile still waits for the copy, and a union of several boards still keeps its partition.

## The build

The floor is about 200 ns of CPU a member, estimated: one read of 1.2 GB, one sort, one random fetch of each name, and 2.1 GB of page faults. That is 1 s on eight cores. It takes 3.9 to 5.6 s, with three replicas building at once.

| change | effect by itself |
| --- | --- |
| A sample sort on up to 16 goroutines, in the leaves themselves | 5M in memory: 1.3 s in [an earlier run](sorted-set.md), and 0.33 on eight. A start at 40M on 12 cores of a busy host: 27 to 14 s |
| Break ties just ahead of each leaf, and write a fresh leaf before reading it | Not measurable in that host's noise. The profile had put 45% in those two places |
| C's allocator reuses blocks of a bucket's size | One node alone, single runs on a very busy host: 15.2 to 9.8 s, and system time 10.4 to 2.6 s |
| Not kept: no huge pages during the build | 9.9 s, and 11.2 together with the last change |

I first blamed the huge pages. The cost came only from both together, probably because each `mmap` of a block waited for the fault of a huge page.
Fresh memory is dear on such hosts: 0.5 s a GiB in small pages, and up to 4 in huge ones.

Next would be to store the members in order of rank too, which removes the sort and the random fetches, or to serve from the buckets while the tree is built.
More frequent flushes would shorten the replay, but that and the opening take only about a second together, and they would multiply the compactions.

## Memory

| change | resident bytes a member, after a start / under load |
| --- | --- |
| Before | 117 to 122 / up to 139 |
| No array for the sort, no length or padding in a name's record, a fuller table. The tree goes from 59 to 53 | 90 to 97 / 123 to 129 after a copy |
| Sorted sets earn little room for garbage, and a pass over buckets does not grow the block cache. Not measured apart | 64 to 69 / 66 to 68 |

That made collections frequent, every 4 s and twice a second during a copy, and I had taken them for cheap since the tree holds no pointers. But it was a million objects, and marking them took 500 ms of CPU and 70 of wall time.
The p99 of such a second went from 10 to 45 ms. With leaves and names in slabs a collection of the tree takes 80 and 15 ms, and it has 52 bytes a member. Branches and the table's segments are the 90,000 objects left.

## The pace of copies

At 64 MiB/s the board alone needs 15 s, and a repair of 30 GB four minutes. A higher constant would fill a gigabit link. So the rate now rises by a tenth in each period in which it is used and the node's vital signs are calm, and falls otherwise.
It has met a full link or disk only in a unit test.

**It gained the move little.** Under 6% of the periods were strained, yet the stream ran at 75 MiB/s, and at 85 with a fixed 512. So the limit is elsewhere. In one process, on a busy host, staging took 200 ns of CPU a member, a quarter of it compression, and the sender's side about as much.

## The move

The receiver parsed, compressed, synced and ingested in turn. Now one goroutine parses, a second writes the table, and a third ingests the last one. The sender reads a bucket while it sends the last. The stream's bytes are the same, so it needs no feature level.

| in a store alone, three runs on a busy host, s | before | after |
| --- | --- | --- |
| Sending 8M members, 198 MiB | 0.82 to 0.89 | 0.55 to 1.01 |
| Staging them | 1.30 to 1.42 | 0.91 to 1.33 |
| Staging 273 MiB of players | 2.97 to 3.17 | 1.66 to 1.93 |

On the quiet machine, `scripts/hugeboard.sh --seconds 11 move` ran alternately on one folder, whose request IDs grew from run to run. The load ended 29 s into each move.

| | 3ad0c37 | dfaa616 |
| --- | --- | --- |
| The stream, MiB/s | about 75 | 125 to 145 |
| Move, s | 38.6, 35.5, 35.6 | 30.9, 27.7, 32.7 |
| Longest wait, ms | 4,424, 4,129, 356 | 262, 424, 293 |
| Longest gap, ms. Only the quicker moves could end under load | 18, 16, 14 | 86, 93, 56 |

**The long waits are the primary's lack of headroom.** Just after the loading, the same load once waited 5.1 s with no move at all, and gaps stay short throughout. So its core is at its limit, and a little more tips it over.
They begin as the target is sent the log since its snapshot and builds its tree. Those two were not told apart.

Catching up is half of the move, since a backup applies only about twice as fast as the updates come.
Reading the log ahead meanwhile (b04c58a) gained nothing, and was taken out: moves of 12M members took 9.3, 8.0 and 8.8 s with it, and 7.4, 7.3 and 8.9 without.
Next would be to send buckets as they are stored: parsing and checking each member is what bounds the stream.

At 5M a move took 3 s by snapshot, but 12 and 22 s just after the load. The log was then probably still whole, so that the target replayed every `ZADD`. A leader could choose the snapshot when that is quicker.

## Cold values

Eight readers each take a short range of a snapshot's keys, and pass it on in turns. Audits still read with one. For partitions of 12 MB in 1 KB values, in a store alone, alternately:

| MB/s | one reader | eight |
| --- | --- | --- |
| Dropped from the page cache | 24, 31, 42 | 109, 172, 152 |
| In the page cache | 377, 440, 295 | 264, 283, 249 |

A node with 2.5 GiB has since been [repaired](pairs-of-machines.md#a-timed-repair).

## Three runs of the finished work

`scripts/hugeboard.sh` measured these in three runs, with four nodes on 22 cores of an AMD EPYC, beside 100,000 updates and 50,000 reads a second:

| | takes | effect on updates |
| --- | --- | --- |
| Resident memory | 66 to 81 bytes a member, of which the tree is 52 | |
| `COPY` | 8 to 10 s | No gap over 15 ms. The longest wait was 210 ms |
| A restart of all nodes | 4.8 to 5.7 s. A node builds the tree on up to half of its cores | They wait |
| A move | 28 to 33 s, with the load ending after 29. Each minute of stored request IDs adds about 3 s | No gap over 100 ms. The longest wait was 420 ms |
