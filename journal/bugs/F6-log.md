# F6, the log's part: damage to the last write passed for a tear

Found by a review. No fence followed the last write before a crash, so a flipped bit in it cut an acknowledged entry off, and the node counted as intact unless the controllers had its mark.

**Fix.** A tear lacks whole sectors, so a record that is one bit or one byte from its checksum is damaged. And a log that has been quiet for 100 ms is sealed, with a fence in a new block,
so that any damage before it shows. What is left is wider damage to a write in the last 100 ms before a crash, whose mark the controllers lack. The bytes cannot tell that from a tear.

**Cost.** One sync and under 4 KiB of log after each pause in the writes. Under 1 tear in 500 passes for damage, which costs that node its log.

## The rewritten block

A review also noted that each write covers the last synced block again. A disk that keeps its sectors whole leaves those bytes as they were. One that garbles a sector as it loses power could take acknowledged entries with it.
On one machine that loses nothing, since a failover takes the longest log of all members, and the mark usually shows it. It takes both holders of an entry at once.

| option | why not, or why |
| --- | --- |
| Start every write in a new block | 128 MiB would hold 32,000 syncs, a few seconds under load, so nearly every restart would need copies |
| Write the last block to a second place too | A second write in every commit, which doubles its time on a network disk |
| Seal a quiet log | Chosen. Only a block that is being filled without a pause is ever written again |

The first two were reasoned about, and not built. The [format's page](../../docs/formats.md#the-log) states the assumption that remains.

**Tests.** `TestFlippedBitInTheLastWriteIsNoTear`, `TestWriteThatLacksASectorIsATear`, `TestLossOfASealedBlockIsNoTear` and `TestLaterWritesSpareSealedRecords`.
The first replaces a test that asserted the old behaviour.
