# Sharing and resuming a backup

**The problem.** A [backup of one instant](one-instant.md) takes about 140 s of CPU for each GiB, all in one process, and an interruption lost everything.
Both need the same thing: runs that know of each other only through files must end up at one cut.

## Choices

Only the last of each was built.

| question | options |
| --- | --- |
| Where do shares meet? | The controllers' map would need new state, and a leading worker would need an address that the others know. They use the destination, which all can reach anyway |
| When is a cut final? | If the first share just published one, a share that had lost a log could never reach it, while others had already replayed to it. So all vote, and one vote against starts a new round. Nothing is replayed before all have voted for it |
| Where are a share's copies, for S3? | In the bucket any machine could resume, but the traffic doubles, and nothing stops a stalled run from overwriting a finished file. They stay in the work folder, under a lock, and a vote names that folder. The price: if it is lost after the vote, so is the backup |
| How does a run know what a file is? | Ordered renames and markers need a sync between every two steps. A journal has each file's checksum instead, and a file is whatever its checksum says. Nothing is synced before the vote, since whatever is lost until then can be copied again |
| How long is the log kept? | 15 s is too short to restart anything. It is `--resume-within`, and a run that has its cut gives the lease back |
| What if the instant is old? | At first a nightly job that met yesterday's interrupted backup finished it and exited with 0. It is still finished, but past `--resume-within` the command exits with 1 |

A backup without `--share` is share 1 of 1, so there is one path. A block that is locked at the cut may have its commit record in another share, so each share posts its records after its first pass.

## Checks

Two clusters of four nodes took 57 backups of a ledger with blocks across slots, in one to four shares, to folders and to S3, with a node killed during every third.
The runs were killed 885 times at random, and 161 later runs went on in the middle of the replay. Every backup restored to a true instant. A loss of power was not tried.

Mistakes that tests found:

- A failed upload deleted its local file, as it always had. The next run took the missing file for one that had been sent.
- Two new tests passed without their fix. One wrote after the old lease had run out, but looked before the store's flush let the log go. The other used a disk so full that the log gives way anyway.

## Numbers

The data is 2 million of the game's small keys with 2 million request IDs, in 4,096 partitions: 326 MiB of files.

**A backup** on crowded cores took 29 and 20 s before, and 27 and 23 s after. Its CPU rose from 46 and 56 s to 64 and 63 s; it now syncs up to five times for each partition, where it did so once.
Its speed on several machines has not been measured.

**A restore** to three nodes, in alternating runs on 12 reserved cores and a busy disk:

| | seconds | the command's CPU, s/GiB | each node's |
| --- | --- | --- | --- |
| Before | 16.0, 15.0, 15.4 | 46, 46, 47 | 88, 81, 82 |
| A worker keeps links to eight nodes, not one | 16.6, 14.3 | 31, 31 | 75, 75 |
| That, with `--parallel 64` | 14.4, 13.1 | 31, 29 | 82, 74 |

Two of three requests had opened a new link. Ending that saved CPU and no time that could be seen, so it is still 20 to 25 MiB/s against a goal of 100.
In a node's profile, running batches is 35% and all on the one core, growing the heap in huge pages 14%, and Pebble's flushes and compactions 11%.
That core alone allows about 35 MiB/s. The goal needs tables that are built off the core and ingested, as a copy's are, which was not tried.

**An archiver that catches up** on 800 MB of random values peaked at 2,147 MiB. With 64 MiB of waiting entries in place of 256, it took 827 MiB. Encoding them a MiB at a time, not 4,096 entries, made that 673 MiB.
So that a cut's entries still fit, it now writes a segment whenever half the limit waits.

**`OOM` with a stalled archive** on disks of 900 MiB did not come back: not in 24,000 writes of 100 KB with the archiver stopped, 51,000 with S3 stopped, or 282,000 at 700 MB/s with the archiver stopped again and again.
Without any archive, the free space of such a disk fell to 57 MiB while its log had 240. So the store's own garbage can swing by more than the 256 MiB at which leases are dropped, and may have been the cause.

**The event's update p99,** in ms, at 120,000 operations a second on 2 million members, with 3,000 clients. Three nodes had 16 cores of a quiet machine, the generator 14 and the archiver 2.
Each pair is two runs of 12 s on one cluster, through `scripts/compare.sh --companion`, after the bases had been taken. The order alternates.

| | 1 | 2 | 3 | 4 | 5 | 6 | median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Without an archive | 4.64 | 5.28 | 4.08 | 6.88 | 5.12 | 4.54 | 4.88 |
| With one | 5.47 | 4.13 | 5.60 | 4.89 | 8.57 | 6.14 | 5.54 |

The medians differ by 13%, but the pairs by -29% to +67%, and three are over a fifth. So that limit is still not shown to hold. The archiver was that from before the changes above.

## Does a shared restore grow with the nodes?

**Its work divides, but its time has not been seen to fall.** On machines of four cores, with one share on each, 3.8 GiB in 256 partitions took 38 s on three nodes, 41 on six and 62 on nine.
Two of the six and several of the nine lost 1.2 to 2.6 cores to other tenants, and one that lost none was 83% idle.

To find out why, 1.4 GiB of players of 50 KB was restored on eight crowded cores, onto a tmpfs, with nodes of 1 GiB. A slow node was stopped for 45 ms of each 50. One run each.

| nodes | shares | partitions | slow nodes | the shares ended after, s | CPU s of each healthy node | partitions short of a replica at the end |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 64 | 0 | 10.8 | 21 to 22 | |
| 6 | 4 | 64 | 0 | 9.4 to 9.7 | 10 | |
| 3 | 3 | 256 | 0 | 9.9 | 19 | 0 |
| 9 | 9 | 256 | 0 | 13.8 to 14.3 | 10 to 11 | 0 |
| 9 | 9 | 256 | 1 | 10.2 to 10.7 | 8 to 9 | 46 |
| 9 | 9 | 256 | 3 | 21.3 to 25.3 | 10 to 11 | 127 |

All runs shared the same cores, so none could be faster than the first. The command took 9 CPU s alone, and 3 in each of four shares.

- One slow node holds up nothing. It loses its leads, and catches up afterwards.
- Three slow nodes of nine doubled the time. The likely reason is that a partition with two slow replicas commits at their pace. That fits the run on nine machines, but does not prove its cause.
- By reading, all shares together have a 32nd of one node's memory on its way, however many nodes there are, or else one request each (`inFlightShare`). Requests to slow partitions fill that window, which would leave the other nodes idle.

A window for each node would keep those busy. It was not built: the slow partitions would still end last, and with hundreds of shares it needs smaller requests to stay within a node's memory.
So 2 TB on 200 nodes in 30 minutes remains an estimate. It needs 17 MiB/s at each node, where the three machines took 100.

In one more run on four nodes, a share was killed, a node was killed and restarted, a finished share was repeated, and one was given another number of shares.
Clients got `LOADING` after each step until the last partition was filled. Every byte of every list was then right.
