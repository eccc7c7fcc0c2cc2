# Fills down a chain, and copies that fall behind

## The problem

[Filling 32 edges took 83 to 100 s](where-time-goes.md), against a limit of 11: 0.85 GB over one link. An edge was a source only once it was full, so two backups needed five rounds.
A fill also kept all changes until its last page, and was thrown away if they passed an eighth of the board. So an edge that was slow enough could never finish.

## Options

| question | chosen | others |
| --- | --- | --- |
| What a filler passes on | Pages of its own tree, which is exact up to some place. It applies the changes up to each page's version before it takes that page | Keeping the latest pages: a late or slow filler falls out of that window. Serving a tree of mixed versions: each page would need their list, and its filler the changes since before it began |
| Who arranges the chain | Nobody. A filler takes any source that is further and has a free turn, and only a chain's last one has | A plan in the map, which needs a new format, and a new plan for each fault |
| A slow link | A filler that waits, and gets under 32 MB/s, moves to any source that is an eighth of the set further | Leaving a source that has been of no use for 2 s: a whole chain then left at once |
| Old builds | The filler's name, which they don't read, says that it can use a part of a set | A new command, behind a level |
| Fewer bytes | Not built. A filler spends 0.19 µs on a member and 0.12 to pass it on, or 12 s for 40 million, so the link is no longer alone the limit | |

## What it gains

Each node had a network namespace whose output was capped at 20 MB/s, with no delay. The board had 4 million members and 2,000 updates a second, so the limit was 4.2 s. 
**The machine was busy, and each row is one run.** No audit found a difference.

| seconds until an edge has all members | load average | first | half | last |
| --- | --- | --- | --- | --- |
| 6 edges, before | 530 | 4.2 | 8.6 | 9.2 |
| After | 670 | 4.9 | 5.6 | 6.1 |
| 32 edges, before, by five rounds of the limit | | 4.2 | 17 | 21 |
| Before, as measured | 300 | 29 | 64 | 79 |
| After | 90 | 7.4 | 11.8 | 14.3 |
| After, with no CPU to spare | 750 | 51 | 53 | 54 |

About 4 s of the 14 went on forming the chains, since a filler asks four random peers ten times a second. That does not grow with the board. So we expect 20 to 30 s at full size, where one edge alone took 15 to 32. It has not run on a cluster.

With 8 edges, 1 million members and 5 MB/s, the limit was 3.9 s. In three alternating runs the seventh edge had all members after **12.1, 12.0 and 12.2 s before, and 5.0, 4.8 and 4.9 after.**

| a fault early in that fill, one run each | the last of the others, s |
| --- | --- |
| An edge is killed | 6.4 |
| One's link is cut to a tenth | 10.3 |
| One is paused for good | 9.4 |

The simulator's fillers take pages from each other in any phase. In 4,000 seeds no answer was wrong. Two end in "a read is lost without cause", as seed 2337 did before this change.
In the one that we traced, the read came just after a forced recovery and behind one that the recovery had cost its answer, which the check does not count as a cause.

## What failed

The first build took 70 s for 32 edges at 8 MB/s, where five rounds would take 53. Its fillers changed their sources all the time, and each change stalls those behind.

- With 64 pages under way at that rate, each link lagged by most of a second, so that any other chain seemed further. The pages under way now take 150 ms, and the lead must be an eighth. That gave 37 s.
- A turn ended after 500 ms of silence, which any hitch of a filler brought. It now lasts for 2 s, and a filler that leaves says so.
- A backup replies `MOVED` to a read that has waited for its primary. A chain's first copy then left, and another took its turn. It now asks again.
- A copy whose pulls were slow refused pages, although each page says its version.

## A copy that is behind

| change | gain |
| --- | --- |
| It relays reads at once after 750 ms without reaching the present. Each reply used to make it take them again, and each then waited for 750 ms | Not timed |
| The primary keeps up to 128 MiB of changes, not 32 | For 40 million members, a lag of 50 s needs no fill, where 13 did. It costs the primary 90 MB |
| The applier returns the reads of its whole queue together, for up to 50 ms, and not those of each pull | Below |
| A Go client spaces its batches to an edge whose every reply has been 50 ms late for 250 ms | Below |

The edge of [the earlier trials](busy-edges.md) had one core, which it shared with a tunnel that burnt 60 or 80 µs for each packet. It applied 50,000 changes a second, and served 12,500 requests from 100 Go clients. The core was always full.
The machine was quiet, and each row has twelve runs of 5 s.

| all requests, ms | the median run's p50 | its p99 | the worst run's p99 |
| --- | --- | --- | --- |
| Before | 860 | 1,280 | 3,180 |
| Reads returned together | 750 | 980 | 5,830 |
| **And spaced batches** | 300 | 800 | 2,050 |
| Reads together, and replies to the Go client held as a stock client's are | 810 | 1,110 | 5,080 |
| All three | 220 | 600 | 1,000 |

Holding replies would delay the updates of any edge with slow reads, for little gain, so it was left out. That trial spaced batches by the slowest reply of each. The rule that was kept goes by the quickest, so that slow reads alone delay no update.
In three pairs of runs on a busy machine it took the p50 from 410, 660 and 840 ms to 390, 230 and 160.

## What stands in the way

- **An edge with one core is still slow.** On the cluster its network took 0.8 core and the edge itself 0.48, of which 0.2 is applying, 0.1 system calls and 0.04 sleeping and waking. So the packets must go, and a stock client's can't be spaced. Such an edge has to rest.
- If both chains have a slow copy, those behind wait until one of the copies ahead of them is full.
- A filler takes pages only as fast as its pulls come back, so a fill waits through a failover.
- A move was not worked on. It took 31 s under the event's load once the primary kept up, of which the least rate of copies accounts for 14.
