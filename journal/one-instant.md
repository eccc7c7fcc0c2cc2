# A backup of one instant

**The problem.** Each partition was taken when its turn came. Players who gave each other gold through an outbox had an exact total in the live cluster, and a total that was off by
hundreds after a restore: a credit was copied without its debit, or a debit and its deleted note without the credit.

## Ways to get one instant

| way | verdict |
| --- | --- |
| Cut every log at one time stamp | Not built. Skew between primaries puts an effect before its cause |
| Stop all writes, and open every snapshot at once | Not built. It needs no replay, but every node pins its old data for the whole backup, and one failover loses the instant, so a long backup of a large cluster would never end |
| Bases at any time, then their entries, a cut, and a replay | Built. A failure costs one partition's base or one cut. An archive is the same parts, with a cut every second |

[The format's page](../internal/tools/backup/doc.go) has the rules.

## What a hold stops

The design stopped logging. But entries are proposed in six places, among them the sweep's ticks, audits, and reads that find a key overdue, and any of them would void a cut.
A hold stops commits instead, in one line. Nothing past a held end is applied, so nobody can act on it, which is all that a cut needs. Writes that were in flight finish, and later
ones replicate during the hold, so they wait only for what the hold lasts beyond their commit.

C4 was first to be a read of each partition. Those wait behind a long command, and are shed under overload, so one busy partition could fail every cut. It now asks the backups for a round directly.

A fixed limit of 20 ms would fail for ever from another region. So it doubles after a cut that failed and took over half of it, up to 320 ms. It costs nothing while releases come in time.

Each rule was removed in turn:

| without | fails |
| --- | --- |
| C1: the busiest answers first, or the others are not held | `TestCutHasEveryEarlierWriteAndNoEffectWithoutItsCause` |
| C1: a held node commits | `TestHoldKeepsBackOnlyLaterWrites` |
| C2 | `TestCutHasEveryEarlierWriteAndNoEffectWithoutItsCause` |
| C3 | `TestEndThatACommitHasPassedIsVoid` |
| C4, or an earlier round counts | `TestDeposedPrimaryConfirmsNoEnd` |
| C5: the number counts, whatever its epoch | `TestCutCountsOnlyOnceItsOwnEntryHasCommitted` |
| All of it | `TestBackupIsOfOneInstantUnderFaults`, on real processes: a traveller's purse is gone |

The simulator takes no cuts, since its clients each use one key.

## Keeping the log

Tying the kept log to a connection would leave a gap between a base's link and the first request for entries, and would never end for a command that is frozen. So it is a lease of 15 s,
renewed by each request, on all three replicas. Entries are asked for by node, four times a second, and not by partition.

A backup that takes hours would collect hours of a hot partition's entries, and replay them for as long again. So a partition whose entries outgrow its base is dropped, and taken again in a later round.

A mistake: when a log could not be followed, its spool was deleted. A partition that moved just after the cut then lost entries that the cut counted on, and the replay failed, once in about ninety backups under constant faults.

Another: each worker's store set 32 MiB aside, as a node does, so a backup needed half a GiB more than its size.

## Below feature level 4

Nodes of release 0.2 can't hold or stream. Refusing would fail every nightly backup during an upgrade, when one is most wanted. So it is taken as before, and the command and each restore say so.
The manifest's `instant` is outside its checksum, since 0.2 would call a manifest with a new field damaged. Damage to that field can only cause a false warning, or a wrong label.

## Numbers

One machine of 32 cores, which other work kept at the load averages given, so they are rough. Four nodes, 4,096 partitions, a copy rate of 1 GiB/s, the 5M board and 4M other keys: 1.0 GiB sent, 0.7 GiB of files.

| | load | before | after |
| --- | --- | --- | --- |
| No clients | 35 | 5.7 s, 26 s of CPU, 139 MiB | 9.1 s, 91 s of CPU, 319 MiB |
| The finale, 30,000 a second | 50 | 7.8 s, 35 s of CPU, 143 MiB | 18.3 s, 109 s of CPU, 1,135 MiB |
| 50,000 to 170,000 score updates a second | 58 | | 23.7 s, 98 s of CPU, 1,070 MiB |
| Four partitions of 380 MiB, on nodes of 512 MiB, under the game's load | 300 | 20 s, 14 s of CPU, 53 MiB | 43 s, 37 s of CPU, 186 MiB, and 3.0 GiB of disk at most |

So a backup takes about twice as long, and the nodes' part of it is no longer than before. The rest is the command's own: it compresses twice, and every key passes through a store.
Staging only the keys that entries name would save most of that. It was not built, since it is wrong, silently, for any command that reaches a key which it does not name.

Holds were timed on the nodes, over 100 cuts at five a second with the limit kept at 20 ms. The machine's load was 150 to 200, so they are mostly waits for a processor, and say little of a quiet cluster.

| | cuts that failed | hold: median | p99 | longest |
| --- | --- | --- | --- | --- |
| The finale, four nodes. The board's node was held once, before its rate was known | 0 | 6.7 ms | 23 ms | 47 ms |
| The game's load, 24 nodes | 18 | 11 ms | 26 ms | 33 ms |
| The same, with one node stopped for 30 ms of every 40 | 13 | 11 ms | 24 ms | 61 ms |
| The finale at 3,000 a second, mostly while one node of four was drained | 34 | | | |

The finale's own p99 was 400 ms without cuts and 190 ms with them, so the effect on clients could not be seen. [The archive](archive.md) has 200 nodes.

Under random kills, pauses, wipes, moves and restarts of controllers, two commands took 262 backups side by side. Each was restored, and every traveller's purse and journey was whole.

## A replay that reloaded its boards

A replay's store was sized by the sorted sets in the base. An independent test copied a board of 400,000 three times after the base was taken, and then sent 4,000 updates to the four in turn.
Each update evicted one board and loaded another, and the replay had not ended after 160 s. With the copies made before the backup it took 2.4 s. Now the large sets in use may always take the share that they had on the nodes.
