# F6, the log's part: damage to the last write passed for a tear

Found by a review. No fence followed the last write before a crash, so a flipped bit in it cut an acknowledged entry off, and the node counted as intact unless the controllers had its mark.

The guess by one bit or byte is gone: it [took some tears for damage](torn-padded-value.md), and the copies below replace it.

**Fix.** A tear lacks whole sectors, so a record that is one bit or one byte from its checksum is damaged. And a log that has been quiet for 100 ms is sealed, with a fence in a new block,
so that any damage before it shows. That left wider damage to a write in the last 100 ms before a crash.

**Cost.** One sync and under 4 KiB of log after each pause in the writes. Under 1 tear in 500 passes for damage, which costs that node its log.

**Tests.** `TestFlippedBitInTheLastWriteIsNoTear`, `TestWriteThatLacksASectorIsATear`, `TestLossOfASealedBlockIsNoTear` and `TestLaterWritesSpareSealedRecords`.
The first replaces a test that asserted the old behaviour.

## The rewritten block (L9)

[A ring](../one-write.md) has replaced the slots.

**Found by** the review of c65b260. Each write covers the last synced block again, so a disk that garbles a block as it loses power takes acknowledged entries with it. The result, like wide damage to the last write, looked like a tear.
With that block garbled on both holders of a write, and their marks gone, the cluster served the old value.

**Fix.** Each commit also writes its blocks to one of two slots at the end of the segment's file, under the same sync (`wal/tail.go`). The slots take turns, so the block that is being rewritten is always whole in the other one.
A start mends the row from them. The copy also does the work of a fence for the last write: damage to either place is mended, and damage before them shows. A commit of over 64 KiB is synced first, and only its last block is copied.

| option | verdict |
| --- | --- |
| Start every write in a new block, with a seal | Reasoned, not built. 128 MiB would hold 32,000 syncs, ten seconds under load, so most restarts would need snapshots, and a backup's 4 GiB would last five minutes. Damage to the last write would still pass for a tear |
| Write to the row and to a slot by turns | One write for each commit, but the last has no second copy, reads must look in two places, and older releases can't read it |
| Acknowledge only once the next fence is synced | Two syncs in each commit, and the block is still rewritten |
| Write to the row and to a slot | Chosen. The row is as before, so releases 0.2 and 0.3 read it, and it needs no feature level |

**Cost.** A second write in each commit, a second sync in one of over 64 KiB, and 128 KiB for each file. Where a write is slow and a sync is free, as on some network disks, a commit's disk time can double.
`BenchmarkCommit`'s median in µs, old and new alternately, on a machine at a load of 30:

| entries in a commit | before | after |
| --- | --- | --- |
| 1 | 414, 400, 329 | 696, 570, 264 |
| 100 | 473, 498, 255 | 637, 471, 326 |
| 2,000 | 1,339, 1,239, 796 | 1,570, 1,322, 976 |

**What remains.** Damage that takes both a write and its copy, with no seal or mark after it, leaves the very bytes of a power cut during that write. More copies would only move that line.

**Tests.** `TestGarbledBlocksTakeNoSyncedEntry` garbles the blocks in flight before every sync, those of a start too. `TestLossOfAnyBlockJustAfterASyncIsNoTear`, and on real processes `TestBothHoldersOfAWriteHaveItsBlockGarbled`.
The older tests of tears and flipped bits now erase the copies first, and assert what they did.
