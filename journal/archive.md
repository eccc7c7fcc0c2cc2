# The archive

**The problem.** Undoing a bad deploy took a second cluster, and lost everything since the last backup. A restore could not resume, and a board of 40 million took 357 s.
[A backup of one instant](one-instant.md) already had bases, entries, cuts and a replay.

## Choices

Only the last of each was built.

| question | options |
| --- | --- |
| Where is a cut recorded? | A list of 4,096 ends a second is over a gigabyte a day on an idle cluster. Instead a segment's entries stop exactly at the cut, so it lists only what changed, and one conditional write publishes both |
| Who reports the lag? | An archiver's own metrics vanish when they matter most. The controllers' map would change every second. The nodes keep its last report and add the time since, but forget it when they all restart |
| How does a key get into a live cluster? | Client commands need a password, and a recipe for each type. A restore's batches know nothing of locks, disk grants, watches or parked pops. `FILLKEY` is a command whose argument is a batch, so it has both |
| How do its pieces count once and in order? | Request IDs let a piece overtake one that was refused. So each piece renames the draft, and finds nothing out of turn |
| How does a restore resume? | Going on from a batch number needs the same bytes each time, which a replay does not promise. So a partition is filled whole or again, and records that it is. Sharing a restore among machines is the same rule |

An archive cannot be shared among machines, as [a backup can](shared-backups.md). `archive --once` resumes, and skips the replay.

## Numbers

Unless marked, they are from 12 reserved cores of a machine whose disk and other cores were very busy, and are single runs.

**Polling cost more than holding.** The first archiver asked each node about all its 4,096 logs, in random order, four times a second. On crowded cores each request took the core 6 ms at the median,
where a cut's steps took 0.2 ms. It now asks only about logs that differ from the last cut, in order, and a node looks at 256 in a turn.
These are update p99s, in ms, of alternating runs of 6 s: `bench event`, 60,000 a second, 3,000 clients, a million members.

| | without an archive | with one |
| --- | --- | --- |
| Before | 20, 1,180, 10, 5.0 | 22, 1,204, 13, 11 |
| After | 9.6, 22, 19, 22, 5.8, 98 | 30, 13, 19, 8.6, 5.0, 25 |

The medians after are 20 and 16. The noise is far above a fifth, so that limit is neither broken nor shown to hold. The full event, and a base of its board meanwhile, were not run.

**Holds**, timed on 200 idle nodes with 1,024 partitions, over 26 cuts each. A cut was stored every second. With 4,096 partitions and clients, the machine could not bear 200 nodes.

| | median | p99 | longest |
| --- | --- | --- | --- |
| All alike | 17.6 ms | 25 ms | 45 ms |
| The others, with one stopped for 100 ms of every 120 | 15.2 ms | 24 ms | 41 ms |

That is because nodes that have lately been slow are held first, in a wave of their own. The order of holds does not matter to a cut.

**The board.** A restore adds members in order of hash, and the hash index keeps that order. So they crowded at one end of a segment, and look-ups took nearly all of an insertion's time in a profile.
A binary search ended that, and was not enough: ten million still took 43 s, beside two million small keys, now in the tree's cache misses.
Prefetching cut the insertions' CPU by about a third, on crowded cores, and left the time as it was. What worked was to write only the records, and build the tree once from the disk: 40 million in 46 s, the check included.
A restore into a live cluster still inserts, since that build would stop the partition for seconds. Before the pacing below, the 40 million took it 107 s.

There, eight pieces at a time took a million members in 6.8 s, and the board's updates waited 30 ms at the median and 180 ms at p99. Two at a time, with a rest of half as long, took 7.1 s, with 5.7 and 69 ms.
That was on crowded cores, at 15,000 operations a second. At 40,000, where those cores could hardly keep up anyway, eight at a time made updates wait for half a minute.
On reserved cores at 40,000, eight took 3.3 s, with 4.6 and 43 ms, and two took 4.7 s, with 2.1 and 23 ms. Each is over a run of 10 s.

## What the tests notice

| without | fails |
| --- | --- |
| Replaying the partitions that decide a chosen one's locks | `TestArchiveHasTrueInstantsThroughFaults`: the wallets don't add up |
| Comparing the source before joining an attempt | `TestRestoreGoesOnFromWhatOtherRunsHaveFilled` |
| Checking a draft's type | `TestDraftThatAClientHasReplacedIsNotFilled`: the partition loses its primary |
| The slow nodes' wave | `TestNoNodeIsHeldWhileASlowOneIsAwaited` |
| Keeping the segments between a base and the first checkpoint | `TestPruningKeepsAllThatTheFirstCheckpointNeeds`. The test on real processes missed it |

## Faults that a drill found

**A stalled archive refused every write.** With 5 MB of data on disks of 900 MiB, the leased log grew until clients got `OOM`, and stayed. The log gives way only below the reserve, which refused clients never reach.
Now a node drops its leases 256 MiB before that. Making the whole log frugal there was rejected, since a move off a full node needs its share.
At about 60 MB/s, 11 of 32,000 writes were still refused, against 10,477 before.

**One damaged segment hid sound instants before it,** if it was the last or the search by time met it. The search now steps over damage, and fails only if the wanted instant may be in it.

**`--match` deleted a live key** whose old value was a hash that had lost every field to expiry. Only the key's own expiry was looked at.

## What the finished work costs

| measured on 12 cores of a shared machine | |
| --- | --- |
| The hold, with 200 idle nodes | 18 ms at the median, and 25 ms at p99. With one of them slow, no longer |
| `tallow bench event` at 60,000 a second | No rise in p99 stood out from the noise, which was several-fold. The archiver took a twentieth of a core |
| `tallow bench game` at 10,000 a second, archived to S3 through a kill, a pause and a drain | A lag of about 1 s, and of 2.8 s in the worst sample |

A backup passes through the one process that runs the command, and so does each share of a restore. That takes about 140 s of CPU for each GiB of files in a backup, and 40 s in a restore.
Three nodes and the command, on 12 cores and one disk, restore a board of 40 million in 46 s, and the game's small keys at about 27 MiB of files a second.

`restore --match` takes the replay, and then 3 to 7 s for each million members of a board.
