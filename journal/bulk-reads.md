# Reading a whole partition from a cold disk

**Problem.** Copies, audits and backups made about 155 read calls for each MiB. If each reached the device, a rebuild would get 20 MiB/s from a disk of 3,000 operations a second,
and the audits of 30 GB would take 7% of it.

**Cause.** A pass visits keys in the order of their hashes. A collection's elements are stored in the order in which the collections were made, and large ones lie in the blob file of the flush that first wrote them.
A history that grew over a season is therefore in dozens of files. Pebble reads ahead only after two neighbouring reads, and remembers five blob files.
My first guess, that a pass is sequential and only needs a larger read-ahead, was wrong.

**What helps.** Each file is sorted, and keys begin with their partition's area. So a partition has one stretch of each file, and everything between two reads of a pass will be wanted by that pass.
It has the kernel fetch that into the page cache (`data/records/readahead.go`). That takes no buffer from `--memory`, and Pebble reads and checks each block as before. So the number of read *calls* has not changed.

Pebble gives a file no context. A pass is told from a client's read by its goroutine's profiler labels. Applying the rule to all reads was not built: a cold login would then fetch other players.

## Method

Three nodes of 1 GiB took 30,000 players of 50 KB: a hash, a set of 40, and a list of 100 random values of 500 bytes. Each list was written **whole**, or **aged**, in 20 rounds over all players.
A process then opened one node's store on ext4, and streamed every fifth of the 64 partitions, with the files dropped from the page cache before each.
Requests are the device's own count, which includes a few from other users of the machine. Bytes are those that the process had fetched, over the stream's.

## Options

Requests for each MiB, and bytes. One run each.

| option | whole | aged | outcome |
| --- | --- | --- | --- |
| Before | 46, 1.09 | 133, 1.14 | |
| Fetch the aligned 64 KiB around a read, once | 28, 1.05 | 41, 1.32 | |
| The same with 128 KiB | 17, 1.14 | 24, 1.52 | Simplest, but it takes 128 KiB from a file that has 3 KB of the partition |
| The same with 256 KiB | 12, 1.34 | 17, 1.95 | Half of the bandwidth is wasted |
| Between the reads in a zone of 512 KiB, and twice their span beyond, up to 64 KiB | 23, 1.15 | 22, 1.42 | With 2,048 partitions the bytes rose from 2.4 to 5.2, for nothing |
| **Between the reads, and 64 KiB beyond once they span 32 KiB** | 23, 1.14 | 23, 1.39 | Chosen |

The first three also switched off Pebble's own read-ahead during a pass. With the later rules that saved a tenth of the requests at most, so it stays on.

## Result

Three alternating runs of each, on a busy machine. An audit has one reader, and a copy or backup eight.

| | requests for each MiB | MiB/s, one reader | MiB/s, eight |
| --- | --- | --- | --- |
| Whole, before | 45 to 52 | 96, 140, 136 | 386, 263, 317 |
| Whole, after | 23 | 170, 198, 223 | 404, 450, 446 |
| Aged, before | 127 to 135 | 56, 44, 57 | 156, 162, 141 |
| Aged, after | 23 to 24 | 116, 124, 117 | 353, 347, 294 |
| Aged in 2,048 partitions, before | 222 to 225 | 35, 35, 30 | 60, 63, 64 |
| The same, after | 218 to 221 | 41, 39, 27 | 48, 61, 51 |

On three running nodes with the aged data, 1.4 GiB each, from a cold page cache:

| | device requests | seconds | the senders' CPU, s |
| --- | --- | --- | --- |
| Rebuilding an emptied node, before | 197,000, 196,000, 193,000 | 12.0, 11.4, 11.4 | 24, 23, 23 |
| After | 28,500, 28,600, 28,400 | 10.7, 11.1, 11.9 | 17, 20, 22 |
| About one round of audits on all three, before | 598,000, 352,000 | 21, 13 | |
| After | 75,000, 58,000 | 10, 8 | |

The rebuild was no faster. This disk has operations to spare, and 130 MiB/s is the rate at which two senders start. No finale ran beside it.

By arithmetic, the audits of 30 GB every six hours now take 31 requests a second, or 1% of such a disk, where aged data took 6%.

## Limits

- **A file must have tens of kilobytes of the partition.** The last two rows gain nothing. Neither would the small files of a node that takes few writes.
- **The page cache must hold the partition** while it is read: 500 MB at 30 GB and 61 replicas, for each pass. Nothing is fetched twice, so with less the pass falls back to single blocks. That case has not been measured.
- A pass goes through Pebble's block cache and the page cache, as it did before. It leaves the cache of records alone.
- Only Linux fetches ahead.
