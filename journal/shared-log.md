# The shared log

[One write for each commit](one-write.md) has since replaced the way of writing described here.

A node is a replica of about 60 partitions, and of all 4,096 in a three-node cluster. Every acknowledged write waits for an fsync on two nodes, so that fsync is the
floor of write latency, and one log for each partition would multiply them. Hence one log with group commit. What had to be decided was how to write it, how to trim
something that many partitions share, and how to read one partition back out of it.

All figures are from a 32-core virtual machine with ext4 on a virtio disk, which was busy with other work. Gaps of 10% are noise.

## How to write

A throw-away program made 1,500 commits in each way, interleaved.

| method | 1,000 B: p50 | p99 | CPU | 32 KiB: p50 | p99 | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| append, fdatasync | 184 µs | 563 µs | 126 µs | 228 µs | 367 µs | 158 µs |
| overwrite, fdatasync | 120 | 280 | 84 | 108 | 201 | 85 |
| overwrite whole blocks, fdatasync | 109 | 251 | 72 | 108 | 187 | 74 |
| overwrite whole blocks, O_DSYNC | 108 | 236 | 84 | 109 | 205 | 83 |
| **O_DIRECT, fdatasync** | 101 | 230 | 60 | 99 | 174 | 57 |
| O_DIRECT and O_DSYNC | 101 | 238 | 63 | 99 | 186 | 68 |

Overwriting is what matters for latency. Direct I/O then saves a quarter of the CPU, and keeps the log out of a page cache that the store needs. O_DSYNC saves a system
call and gained nothing, so durability rests on a plain fdatasync, and it doesn't matter if a file system declines direct I/O.

Direct writes cover whole blocks. Padding each commit to 4 KiB would make the log grow by 40 MB/s at 10,000 small commits a second, so each write repeats the partial last
block instead. A copy of that block guards it against a power cut that garbles it ([F6](bugs/F6-log.md#the-rewritten-block-l9)).

Naming a file needs a sync of the folder, so spares are named ahead of time too. Files sit behind Pebble's `vfs`, which costs one interface call and brings its crashable
in-memory file system and its error injector.

## How to trim

These were reasoned through, not built.

| option | why not |
| --- | --- |
| Oldest segment first | One partition with an entry that it can't commit would hold every later segment. |
| Oldest first, copying held entries forward | Needs free space just when the disk is full, copies a slow partition again and again, and a crash halfway leaves entries out of order. |
| Any segment, noted by a record in the log | On a full disk that record waits for the segment that it is meant to free. |
| **Any segment, noted in the file names** | Chosen: no copying and no space needed, and a file deleted by hand breaks the chain and is noticed. |

The price of holes is that a trimmed segment may have held the reset or cut that cancelled entries in an older one. The first idea, to put each partition's end position in the
checkpoint, wrongly drops entries when the trimmed segment held only a tail that was replaced later. The rule that works is by segment: one may go only when all who wrote
in it have released everything up to there, and the checkpoint names each partition's last segment.

## How to read back

An index entry for each record would take 80 MB for a gigabyte of small entries. The index has 12 bytes for each partition and 64 KiB in which it wrote, at most 12 MB a
gigabyte with 60 partitions, and a read skips over the other partitions' records. With thousands of evenly busy partitions it degrades to 12 bytes a record.

Reading a million entries back, one partition of 60 at a time, took 2.1 s when every record passed was checksummed, and 1.3 s when only the wanted ones are. A read that
finds nothing checks them all, so damage that changes a record's partition is still reported.

## Results

`go test -run '^$' -bench . ./internal/wal`, with 100-byte entries, segment rotation and trimming included:

| entries in a commit | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| 1 | 135 µs | 267 µs | 417 µs |
| 100 | 127 µs | 370 µs | 659 µs |
| 2,000 (appending them included) | 417 µs | 1.1 ms | 2.1 ms |

Recovering 1 GiB of such entries, none of it in the machine's page cache, took 1.4 s.

Six rules were broken on purpose, one at a time: the salt, the folder sync, the checkpoint, the release bound, zeroing a torn tail, and waiting for a cut to be durable.
The tests caught five. The random crash test never hit the window of the last one, which now has a test of its own.
