# Runs for sizing

These are runs of release 0.1.0 and of the work in commit 1f9671a.

## How the figures were measured

All processes of a run, the load generator included, shared 6 to 8 cores of a 32-core AMD EPYC virtual machine, with 4,096 partitions.
Unrelated work used the other cores and the same virtual disk, so tails vary from run to run. Each figure is from one run unless it is a range.

`scripts/footprint` samples each node's resident memory, its peak (`VmHWM`), its folder's size and its device traffic.
`tallow bench --uncache` drops the nodes' Pebble files from the page cache twice a second, by `posix_fadvise(DONTNEED)`.
A cache in the machine's host cannot be ruled out.

## 15 GB on a node

```sh
tallow dev --memory 3GiB &
tallow bench load --members 5000000 --players 188000 --matches 20 --match-bytes 4000
go run ./scripts/footprint --every 5s ./tallow-data
```

Each of three nodes held 15.2 GB, nearly all of it incompressible matches. The folders were on a tmpfs during the load. One was then moved to the disk,
and its node was killed three times, each after 7 s of the game workload, and started with all its files uncached. No acknowledged write was lost.

| | measured at 15 GB | worked out for 30 GB |
| --- | --- | --- |
| Folder, with the log | 15.6 GB, and 16.6 GB at most while loading | 31 GB, or 34 GB with garbage |
| Peak memory while loading | 2,895 MiB, 94% of the budget | The same |
| Files | 6,700 | 13,400 |
| From its start until it serves and is in sync | 1.1 to 1.2 s | 2.4 s if all of it doubled |
| Until the board of 5 million is in memory again | 2.5 to 2.7 s | The same |
| Copying to an empty node, at the default `--copy-rate` from two peers | Not measured | 4 minutes at best; [small values](#an-hour-at-12-gb-a-node) take 9 to 25 |

A restart reads the log, the partitions' positions, the large sorted sets and Pebble's list of files. Only that list grows with the other data.

## Eight times more data than memory

`scripts/cold.sh` starts three nodes of 512 MiB on eight cores, and loads a million [veterans](../docs/performance.md#the-benchmark), 4.4 GB, and a board of a million.
Straight after that, 300 game servers send 15,000 operations a second, a fifth of them the reads of cold logins. A second run does the same without the page cache.

These are three runs on a quiet machine, with `DURATION=15s` and a disk that synced in 0.25 ms. The first is of a slightly earlier build. No answer was wrong.

| | straight after the load | then without the page cache |
| --- | --- | --- |
| The load, s | 99, 83, 73 | |
| p99 of all operations, ms | 6.8, 6.8, 3.3 | 5.0, 4.8, 3.6 |
| p99 of score updates, ms | 8.3, 5.3, 3.2 | 4.5, 3.9, 2.9 |
| p99 of cold history reads, ms | 8.5, 7.1, 4.2 | 6.9, 6.8, 4.6 |

Restoring 1.6 million keys took 1.4 times the CPU on nodes of 256 MiB that it took on nodes of 2 GiB, where they fit.

## An hour at 12 GB a node

`scripts/soak.sh` runs the same traffic on three nodes of 2 GiB with 64 partitions, without the page cache, in twelve phases of five minutes. Audits run throughout.
In its one run the eight cores were shared with other work, at a load average of 70 to 120, so **the tails show that crowding and not the store**. No answer was wrong, and all 15 million acknowledged writes were accounted for.

| phase, in order | until healthy, s | p99 of all, ms | of score updates | one node's CPU an operation, µs | its memory, MiB | its folder, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Quiet, twice | | 193, 212 | 193, 220 | 72, 86 | 1,417, 1,946 | 12,237, 12,589 |
| Restart | 6 | 91 | 92 | 101 | 1,949 | 12,704 |
| Quiet | | 77 | 74 | 97 | 1,948 | 12,812 |
| Failover, with 5 s down | 7 | 74 | 81 | 103 | 1,948 | 12,830 |
| Quiet | | 67 | 69 | 88 | 1,944 | 12,878 |
| Two moves of the board's primary | 4 | 70 | 73 | 89 | 1,963 | 12,892 |
| Backup, and its check | 328 | 420 | 206 | 118 | 1,924 | 12,890 |
| Quiet | | 39 | 41 | 78 | 1,944 | 12,975 |
| Rebuild of an emptied node | 379 | 80 | 84 | 140 | 1,949 | 12,988 |
| Quiet, twice | | 44, 166 | 47, 238 | 87, 89 | 1,948, 1,963 | 13,081, 13,196 |

The first phase had 333 `TRYAGAIN` errors, and the backup's had 33,651. The folder grew by 8% and had not levelled off; Pebble begins to rewrite blob files at 10% of garbage.
Copies of such small values are bound by scattered reads, not by `--copy-rate`: the rebuild ran at 20 MB/s under this traffic, and at 55 MB/s after it, with the page cache.

## The cost of an update

`tallow bench finale --members N --players 0 --servers 100 --rate 30000 --duration 40s` on three nodes makes 800,000 updates. The bytes are from each node's `INFO`, before and after.

| members | logged, on each replica | sent, to both backups | written by Pebble, on each | written to the device, on each |
| --- | --- | --- | --- | --- |
| 5,000 | 85 B | 172 B | 31 B | 471 to 621 B |
| 500,000 | 85 B | 172 B | 42 B | 412 to 568 B |
| 5 million | 85 B | 172 B | 46 B | 421 to 573 B |

The log and the links carry the command, whatever the set's size. Pebble's figure includes the request ID's record, and is higher for a larger set because fewer updates
of one member merge. These runs end before the first compaction, which later adds a rewrite of the board about every three minutes. That works out at 30 B an update at 5 million members.
The device's figure includes the padding of each sync, so it falls as batches grow.

## Large boards

Five nodes on five or six cores. The load sends 250 members with 16-byte names in each `ZADD`, 32 at a time, as `tallow bench load --members 5000000 --players 0` does.
A pause is the time between two acknowledgements.

| loading 5 million members | time | longest pause |
| --- | --- | --- |
| Into an empty cluster, in three runs, two of them with three nodes | 7.4, 7.9 and 9.4 s | 9, 10 and 24 ms |
| After a million players | 7.2 to 7.6 s | 13 to 15 ms |
| On the same connections as those players, and at the same time (`--full`) | 24 s, and 18 s for the players | 78 ms, with 16,000 commands in flight |

The loaded set takes 57.6 bytes a member. The set alone, in one process (`go test -run xxx -bench Grow ./internal/data/zset -members N`):

| members | bytes a member | time an insertion | the longest |
| --- | --- | --- | --- |
| 5 million | 62 | 1.4 µs | 2 ms |
| 50 million | 65 | 2.6 µs | 8 ms |

A cluster has been loaded only as far as 18 million, which took 37 s, with a longest pause of 130 ms.

Beside one client that wrote without pause to the 5-million board, or once it was gone to another key of its partition:

| meanwhile | that client's p99 | its longest wait |
| --- | --- | --- |
| Nothing | 0.9 ms | 5 ms |
| A full `ZRANGE ... WITHSCORES`, which took 1.4 to 1.6 s | 3.0 to 3.6 ms | 5 to 10 ms |
| `DEL` of the board, and the next 15 s | 1.2 ms | 9 ms |
| Its expiry, and the next 15 s | 1.2 ms | 8 ms |

## A steady stream of updates

`tallow bench finale --members 5000000 --players 0 --servers 20 --rate 30000 --duration 30m --no-verify` made 36.0 million updates with request IDs, and no errors.
The three nodes had `--memory 1GiB` and the default window of 10 minutes. They shared two cores with the generator, and their folders were on a tmpfs.

| minutes | most resident memory of any node | a node's folder, least and most |
| --- | --- | --- |
| 0 to 5 | 786 MiB | 220 to 496 MiB |
| 5 to 10 | 792 MiB | 475 to 716 MiB |
| 10 to 15 | 791 MiB | 631 to 838 MiB |
| 15 to 20 | 792 MiB | 685 to 864 MiB |
| 20 to 25 | 792 MiB | 683 to 852 MiB |
| 25 to 30 | 791 MiB | 702 to 879 MiB |

## Later: the peak of the disk while all data is overwritten

While all data is overwritten, a store with the share of a 1 GiB node peaks as follows, in single runs without the log:

| data | written at | peak of Pebble's files |
| --- | --- | --- |
| 0.5 GB in values of 1 KB | 60 MB/s | 1.5 times the data |
| 0.2 GB in values of 1 KB | 60 MB/s | 1.6 times |
| 0.3 GB in values of 150 B | 30 MB/s | 2.6 times |

Values under 256 bytes lie in the tree, whose upper levels and compactions add about 0.5 GB for each GiB of `--memory`, whatever the data.
