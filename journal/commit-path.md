# From append to commit: any two disks, rounds, and what else the disk is doing

Commits on any two disks were [taken out again](any-two-disks-removed.md). Partners now only confirm reads, and [entries go to every backup at once](sent-to-all.md).

**Decision:** a hot partition commits on any two of its three disks, where the map says so (R14). Everything else travels in rounds to one fixed partner,
with the other backup as a hedge. Files are deleted in small steps.

## The problem

At finale peak a score update's p99 was 3.7 ms on a disk whose syncs take 0.25 ms, and a slow sync was behind a third to two thirds of the slowest 1%.
In the game, frames to peers were a quarter of a loop's time. On small machines an operation took 6 packets, where an echo takes 3.

## Method

Five nodes had 8 cores of a quiet 32-core virtual machine and shared its disk, with 3,000 game servers. Scaffolding flipped switches every second within one run,
stamped each append, commit and sync, and read the block layer's trace beside them. It is at the tag `commit-scaffolding` (241a584), with every variant of the first two tables.
A figure covers 5 to 11 s, so **a p99 moves by a third from chance alone**. Times are in ms.

## The commit rule

The finale at 30,000 operations a second, on the 5M board. The last column leaves out the moments when the disk had a discard or a large write.

| rule, and how the backups are fed | score p50 / p99 | append to commit, p50 / p99 | that p99, disk otherwise idle |
| --- | --- | --- | --- |
| R3, fed as before: both at once only for 8 entries or more | 1.09 / 3.88 | 0.55 / 2.53 | 2.40 |
| R3, both at once | 1.13 / 4.56 | 0.55 / 2.90 | 2.83 |
| R3, both, one round in flight to each | 1.19 / 3.62 | 0.59 / 2.32 | 1.92 |
| **Any two, both at once** | 1.09 / 3.14 | 0.53 / 1.60 | 1.12 |
| Any two, both, one round in flight to each | 1.21 / 3.03 | 0.60 / 1.68 | 1.60 |
| Any two, the standby only as a hedge | 1.10 / 3.65 | 0.53 / 2.28 | 2.01 |

We had expected little from any two on one shared disk, whose stalls hit all three logs. But the device is not what is slow: a small write took 0.18 ms at p99, and a flush 0.14,
while the syncer saw 1.0 for the pair. It is woken three times for each sync, and now and then lands behind another thread. That happens to one node at a time, and under R3 the primary's turn always counts.
A hedge comes too late for a stall of 1 to 3 ms, so a hot partition's backups race.

### Why it is safe

Plain any-two (dd72042) had one cost. A primary that restarts may lack acknowledged entries, so its intact folder can no longer outweigh two empty backups.
That clause is what gets a cluster back after two nodes have started once on empty folders ([lost-folders.md](lost-folders.md)).

| way to keep the clause | verdict |
| --- | --- |
| The primary notes in its log when it runs ahead | It runs ahead just when its disk is slow, so the note must be made in advance. It needs a new record, a place in checkpoints and a field in each answer |
| **A flag in the map, changed with the in-sync set** | The compare-and-set, the waiting and the repeats all exist (R11, R12). Only hot partitions give the clause up |

| rule or case | argument |
| --- | --- |
| R6, the recorded primary's answer | That process still has every entry, and syncs before it answers |
| R6, all recorded backups | Any two of three include a backup |
| R6, all members with one copy empty | One of the two holders is left. With two empty, the primary's folder counts only if the flag is off |
| Turning the flag on | It is used only once it is recorded, so no failover can think that R3 held when it did not |
| Turning it off | As in dropping a backup: go back to R3, wait until the primary's disk has every commit, ask, and keep to R3 until a later set is seen |
| R12 | One function says what a set holds, for commits and for set changes. With the flag on, a change need not wait for a slow primary's disk |
| R13 | Members are on separate machines, so any two are |
| A primary that lost an acknowledged entry | It is a new incarnation (R1). Its answer counts only beside those of all members |
| Data flushed ahead of the log | The data is committed. A restart sees what it would after a snapshot, and starts the log afresh there |
| Power cut of all, and one disk lost | Two disks had the entry |
| A primary's disk that hangs | Unsynced entries stay in memory, so it stops logging at the bound for those. It is replaced long before |

The simulator checks at every commit, set change, cut and trim that two machines hold the last commit, and that the primary does unless the flag is on. Its threshold for heat is drawn low, so a thousand seeds meet about 3,000 commits that the primary lacks.
It catches five ways to break R14, and the old breakage of R3. Seeds 1 to 320,000 at e9a3d4f lost no write. One, 241924, stalled after an operator's skips, and another search found
[one stall](simulator.md) that R3 had hidden. **The million was still owed when this was written.**

A later run, after the gradual deletes below and other work on the loops, had a commit p99 of 0.93 with any two and 0.96 without, and a p99.9 of 1.4 against 3.6.
So on a calm machine the rule now buys only the far tail. It stays for the machines that are not calm.

## Rounds

The game at 80,000 operations a second, with the old placement. Loops spin, so the CPU that this saves did not show.

| design | frames a second | syncs a second | score p50 | other operations, p50 |
| --- | --- | --- | --- | --- |
| A frame whenever there is something to send, standby 2 ms late, a sync for every append | 75,000 | 11,900 | 1.43 | 1.09 |
| The same, standby 10 ms late, syncs only when asked for | 73,000 | 11,100 | 1.43 | 1.11 |
| One round in flight, standby 2 ms late | 38,000 | 11,400 | 1.31 | 1.46 |
| One round in flight, a sync for every append | 38,000 | 12,300 | 1.33 | 1.46 |
| **One round in flight**, standby 10 ms late (25 ms gave the same counts; 20 was chosen) | 35,000 | 10,800 | 1.39 | 1.60 |

With one partner a node (below) the count fell further. These alternated within one run; the other side is the first row above, less its eager syncs.

| game | frames a second, with rounds and without | score p99 | other operations, p50 | their p99 |
| --- | --- | --- | --- | --- |
| 5,000 a second | 9,000, 11,000 | 1.7, 2.3 | 0.48, 0.45 | 1.9, 1.7 |
| 90,000 | 16,000, 66,000 | 6.4, 14.0 | 1.82, 1.10 | 20.5, 8.5 |
| 115,000 | 13,000, 56,000 | 20.0, 31.1 | 2.23, 1.45 | 21.7, 24.2 |

A single bad peak sets each of those p99s, so **a gain in the game's highest rate is not shown**. The other operations' p99 was higher with rounds in most such pairs, which deserves a longer run.

A read that shares a round with a write waits for that write's sync. At finale peak that raised the reads' p50 from 0.46 to 0.79 ms, and their p99 from 2.2 to 2.6.
We took it for a third fewer frames on the board's core. At 3,000 operations a second the medians did not move. An echo names the last round heard as well as the last synced, so reads go on when both backups' disks hang.

Clients that each wait for their last write pay too, since a write may wait out one round before its own. We guessed that a round which waits only for a disk should not hold up the next
(tag `rounds-overlap`). It was worse, probably since all five logs share the disk. These are medians of `SET` from 50 clients, on a busy disk:

| | runs in turn |
| --- | --- |
| Before rounds | 2.08, 2.10, 2.30; and earlier 2.14, 3.32 |
| **Rounds** | 2.24, 2.34; and earlier 3.61, 6.04 |
| Rounds that overlap | 2.71, 2.78, 2.63 |

Pipelined writes and all reads were level within the noise. Where the round trip dominates, as between zones, a write on a busy link should wait half a round trip more on average. That was not measured.

## Few partners

What costs packets is the number of links with rounds in flight, not the number of peers: a standby's link carries 50 rounds a second at most.
So a new cluster's node leads two whole copysets that share one backup, where it led a part of each of six. A node ranks its peers by a greedy cover, so any placement gets the fewest partners that it allows.

Twelve nodes shared six cores over loopback, at 3,000 game operations a second each. Two runs each, counting TCP segments:

| | packets an operation | the nodes' µs an operation |
| --- | --- | --- |
| An echo | 2.79, 2.78 | 65, 65 |
| Before | 3.75, 3.72 | 131, 128 |
| Rounds | 3.49, 3.49 | 132, 128 |
| **Rounds, and one partner** | 3.23, 3.20 | 127, 132 |

The cores were full in every peak, so these runs say nothing of latency, and **CPU did not fall**. Separate machines were not tried.

The price is in failures. When one of twelve nodes was killed, the busiest heir went from 21 primaries to 27 before, and to 31 and 29 now. Repair ended after 8.2 and 3.8 s before, and 6.5 and 12.1 now,
with 3 s of grace and 16 MiB to copy. By count, the node that had it as partner sends a third of a repair: for 30 GB at the default copy rate, 160 s. In the planner's model of 200 nodes, clearing a hot machine doubles some heirs' primaries until two more plans have evened them out.

**An existing cluster gets rounds, and keeps its placement.** Handing each copyset to one of its members would give it two partners a node with no copying. But that cuts each node's slot range in six,
which the balancer would mend by copying, and the two would have to be reconciled first.

## What else the disk is doing

Of 47 small requests that took the device over 0.6 ms, 44 overlapped a discard or a large write. The file system is mounted with `discard`, and a minute of the finale deleted 780 MB of tables and log segments.
A probe kept three logs syncing beside each of these, for a second:

| beside | a sync's p99 | p99.9 |
| --- | --- | --- |
| Nothing | 0.42 | 0.53 |
| Deleting 128 MB a second, 16 MiB at a time | 2.46 | 3.70 |
| 2 MiB at a time | 1.11 | 1.50 |
| **512 KiB at a time** | 0.64 | 0.97 |
| 128 KiB at a time | 0.81 | 1.50 |
| Writing 100 MB a second, 1 MiB at a time | 0.97 | 1.20 |
| 256 KiB at a time (the store writes 128) | 0.50 | 0.60 |

In the cluster the longest discard then fell from 3.5 ms to 0.6 and 1.0. Overwriting a file was no gentler than writing a new one, so recycling tables would gain nothing more.
One sync in ten also writes the log's inode, for its time stamp. We found no way for a program to prevent that.

## Moves and rebuilds

The finale at peak on a board of 18M members, 1 GB. Each run moved the board, and then killed a node with one of its backups.

| score p99 | first run | second, with yields | second, without |
| --- | --- | --- | --- |
| Calm | | 2.5 | 2.2 |
| While it moves, in 24 and 21 s | 7.6 | 5.4 | 5.7 |
| While the node is rebuilt | 5.2 | 3.9 | 6.9 |

A scheduler trace of a move on six cores showed who had the core while a loop or a syncer waited over 1 ms: half of the time it was background work, which took a fifth of the CPU.
This kernel looks again at a queued thread only at its 4 ms tick. So we had flushes, compactions, snapshots and builds of boards call `sched_yield` every 150 µs (tag `background-yields`).
That was better in one case of three, worse in one, and was not kept. It could not reach the insertion of a batch into Pebble's memtable.
`SCHED_IDLE` for those threads was not tried, since on a full machine a starved one would hold up the garbage collector's pauses.

## What is left

In the calm run above, append to commit took 0.44 ms at the median and 0.9 at p99, of a score update's 0.98 and 2.2. The floor for p99 is 0.55 to 0.8.
On the 5M board, 45 s of the build with yields gave 0.94, 2.4 and a p99.9 of 6.1. The rest is a clump's way through the generator, the sockets and the tree.
