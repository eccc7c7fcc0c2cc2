# Data beyond memory, and old stores

## The problem

With eight times more data than memory, loading 4.4 GB took 300 to 400 s and left a p99 of 17 ms to 1.7 s. After a restart a new key cost ten times the CPU.
A profile showed that the limit was CPU in Pebble's Get, and not the disk: 45% of a load went on proving keys new, and a cold read searched about 25 tables.
[Sizing](sizing-runs.md#eight-times-more-data-than-memory) has the workload and the present figures.

## What each step gained

These are single runs with 250,000 veterans and a board of a million, on a machine so overloaded that only CPU time means anything.

| build | CPU to load, s | CPU for 17 s of the game, s | written by Pebble, GB | debt left, GB |
| --- | --- | --- | --- | --- |
| Before (`10e6e63`) | 600 | 70 | 4.1 | 1.1 |
| Name filters and gathering (`33852ac`) | 331 | 65 | 4.4 | 0.7 |
| And bundles (`9c90b0e`), blobs from 256 B, 4 sublevels | 243 | 31 | 2.1 | 0.5 |

Bundles and blobs were not measured apart here. Earlier sketches of each alone had cut the CPU of an operation by about 14% and 18%.
In a load's profile, adding members to a packed set one by one then took 10%, and merging them in one pass 3% (`aefb528`).
Go's scavenger and the gatherer of huge pages spent 9% undoing each other's work, until a page got a minute's respite (`40e48bd`).
What is left is flat: compaction 18%, flushes 5%, commands and their commits 18%, the loop 23%, garbage collection 9%.

At full size on a quiet machine (`a172b2d`, one run) the load took 136 s, where the aim was 90. The p99 of all operations met its aim, at 4.7 and 3.6 ms.
That of score updates was 15.7 ms straight after the load, against an aim of 10. It rests on about six bursts, and its cause was not traced.

## Loading, a second time

The profile looked flat and the cores were only 60% used, so the first guess was a pacer or a stall. A trace showed the node's own loop 87% busy instead.
These are single loads of 200,000 to 300,000 veterans on unshared cores of a busy machine. Their times differ by a tenth from noise, so each change was judged by its share of the profile.

| change | what the profile showed | CPU a player, µs, on three nodes |
| --- | --- | --- |
| Before | | 1,190 |
| Reuse slabs, batches and calls, and mark no new key as used (`7d38ded`) | Garbage collection fell from 9.8% to 6.7%, and eviction from 4.9% to about 2% | 1,030 |
| A full cache takes no records of a new collection (`df95a00`), and a new set of up to 1,024 members stays one record (`673a569`) | Commits on the loop fell from 8.0% to 3.8%. Not measured apart | 980 |
| Queue the replicas that get no time (`0318ff4`) | Each turn had stepped thousands in vain, 10% of the loop. The load took 43 s, not 49 | 920 |
| Sort members as numbers (`75b242a`), and keep 32 MiB of unapplied entries, not 16 | Reading entries back from the log had taken 5%. Not measured apart | 800 |

Slabs and layers had been reusable only while no transaction was open, and under load one is nearly always paused. Waiting for just those that were open served slabs.
It failed for layers, of which few may be spare while a paused call lasts. They count their own stripe's transactions instead.

What is left is Pebble's 41%, half of it compaction, and the loop's 37%. Pebble counts values in blob files towards a level's size, so a tree of 0.3 GB gets the levels of one of 4.4 GB.
By arithmetic, neither a larger base level nor another multiplier saves a rewrite, so neither was tried. Reaching 55 s would take fewer records: a player still makes about nine, of which three are request IDs and positions.

At full size on a quiet machine the load then took 83 and 73 s, and 99 s before the last row's second change and others' work on commits.
The p99 of score updates was 8.3 ms at worst. The earlier 15.7 was never traced. Backups that still applied the load are the suspect, and so is a fault of the balancer that was fixed meanwhile.

## Catching up

Each partition's index named stretches of up to 64 KiB, nearly all of them other partitions' records, so 4,096 partitions read the log 65 times over.

| option | why not, or why |
| --- | --- |
| Cache what has been read | Only 32 partitions catch up at a time, and each passes over the whole log, so the cache would have to hold all of it |
| Index a segment when it is first read | It costs writers nothing, but needs eviction, and a lone partition would pay for a whole segment |
| Link each record to its partition's last | It changes the format, and the links lead backwards |
| **End a stretch before it is three quarters foreign, and pack the index** (`ab7c025`) | No number of partitions makes it read more than four times over, and an entry takes 4 or 5 bytes, not 12 |

Only the last was built. Peers now read 45 to 96 MiB to send 45. With 60 partitions the time is as before, 1.9 s for a million entries, since a system call replaces the copying.

## After a restart

The game's highest rate was 36,000 and 50,000 after a restart, against 77,000 and 64,000 before it. Keys were read in only if all of them fitted. The estimate counted the board twice,
so the three nodes that held it read in nothing, although they had held everything before. They now fill the cache if the data is up to twice its size, four partitions at a time.
On a busy machine all five nodes then had their keys back within 20 s. The run that was to measure the rate again timed out, so the gain in rate is not measured. The finale had lost nothing: 80,000 and 85,000, against 66,000 twice.

Data that fits in memory is no slower than at `10e6e63`, before this work, though others' gains are in these figures too. Pipelined score updates went from 128,000 to 178,000 a second,
the game's highest rate from 46,000 to 91,000, and overwrites of 1 KB from 32,000 to 51,000.

## The long run

[Sizing](sizing-runs.md#an-hour-at-12-gb-a-node) has its figures. The machine was shared throughout, and that spoiled the tails. A first start was given up after ten minutes, with the generator 23 s late:
`nice` does nothing between sessions where the kernel groups them. The hour began again on the same data, with each process in a session of its own at nice -5.
In its first two phases all three nodes confined themselves to the same three or four of the eight cores, so that policy was switched off for the rest.
For some short stretches the processes were moved to ten unshared cores. There each second's p99 had a median of 14 to 37 ms when quiet, 20 through the moves, 43 through the failover and 63 through the backup. The generator still ran 4 to 10 ms late.

Memory and CPU showed no trend. The folder grew by 8%, which fits the garbage that Pebble allows in blob files, but an hour was too short to see it level off.
The finding is that a partition's scan is slow. Its values lie in every blob file, in the order of their flushes, so a scan in the order of keys makes one small read after another. A stream moves about 3 MB/s without the page cache.

## Proving a name new

| option | why not, or why |
| --- | --- |
| A filter from the partition's first key on, as sketched | It is lost at a restart or a move, which is the customer's usual state |
| Save the filter | It must be saved atomically with the data, shipped with copies, and still made for format 1 |
| Scan every partition at each start | It spends the scan and the memory on partitions that never get a new key |
| **Make it by a scan once wasted reads have cost as much** | One rule covers restarts, moves, overflow, deleted names and large sets |

Only the last was built. A new key took 23 µs of CPU on fresh nodes and 26 µs after a restart; a second run gave 27 and 36.
A restore applies thousands of keys in one entry, so it waits for the filter and does not earn it.

## Where to bundle a list

The sketch bundled beneath the records, with the committer reading each old bundle. That puts a disk read for every push on one goroutine, and a Get on every
push to data that fits in memory. Merge operands need no read, but Pebble never moves them to blob files. So bundles are ordinary cached records, and a push loads its bundle
as any command loads its data. A cold push then takes two reads where it took one. A pop writes only the header. The alternatives were reasoned about, and not built.

In memory the game's commands took 2.7 to 3.0 µs on the core before and 3.3 to 3.7 µs after, in a noisy run. A whole operation takes over 100 µs.

## The shape of the tree

Doubled memtables were in the best sketch, but they come out of the cache, and so would lower the largest board that a node accepts. They stayed as they were.
Six sublevels are a guess between the sketch's four and the old sixteen: a run that was to compare them was lost to a fault in its script.

Overwriting 0.5 GB three times peaked at 1.9 times the data. With 0.2 GB and faster writers it was 2.9: an old value counts as garbage only once a compaction meets it,
so the upper levels add a fixed 0.3 to 0.4 GB at 1 GiB of memory. Garbage in blob files, the first suspect, was only a tenth.
The store knows how much data it holds, so it can tell when the tree names an eighth more than that, and then merges the levels (`4e1f94d`). That rewrites only keys.
At 60 MB/s the peak fell from 1.95 to 1.46 times 0.5 GB, and from 2.59 to 1.63 times 0.2 GB. Bytes written rose by 14% and 36%. The merge is left out where the tree is large, so that a board is not rewritten for it.

## Backups

A backup that waits for the disk now starts the loads of its next 256 entries (`9c1f3c0`). After writes to a hash larger than memory, a failover took 0.1 s where it had taken 36.
That was not enough for thousands of small boards: a logged write queued behind the loads of every request, and up to a third of the clients were left not knowing the outcome.
With committed entries first (`c043ced`), and shedding by wait, which arrived at the same time, that fell to 3 in 118,000 on a busy machine and none on quiet cores.

A backup passes over a logged read, which used to load a cold board and evict a live one. A removal or a read with a request ID must run, so nodes tell their peers what fits beside their live boards, and the primary refuses it (`64719a5`).

## Damage that Pebble does not report

A benchmark that deleted its folder too early showed that Pebble 2.1.7 panics on a missing or damaged blob file, on a goroutine of its own. The node crashed at every start and was never rebuilt.
No wrapper of the file system sees a bad checksum, so the node keeps the trace of a crash, and its next start reads that (`fc3f95b`).

## Wrong turns

- A check that idle boards give way passed while it should have failed. Loads started ahead had stopped counting as cold calls, so it saw 4% of reads going to the disk when all did.
- An idle board first had to sit through four laps of the cache. Laps are slow exactly when reads are cold, so that took over a minute. Now it takes one lap and its time.
- Stamping boards with the time of their last write would not tell a board that is only read from a past one. Listing the trees that are in memory does, and needs no clock.

## What is left

- A staged copy, and data of format 1, keep small values in the tree until a compaction happens to rewrite them. Pebble cannot ingest blob files.
- A set of a few hundred members has a record for each once it has gained one, or been copied to another node.
- A node with more than twice its cache of data warms up by use.

## What name filters cost

To create a key, each replica must know that it does not exist. A partition that often asks the disk in vain gets a Bloom filter of its names, and so does a hash or a set of 2,048 members or more.
A new key then costs 1.1 to 1.2 times the CPU that it does on fresh nodes: 34, 31 and 33 µs after a restart, a failover and a move, against 28 µs, for pipelined `SET`s on three nodes.
A filter takes 2 to 6 bytes a name, and all together at most an eighth of the cache. It is made by a scan in the background, also after a restart or a move.
