# A match on two hot boards was refused for ordinary commands

Found by a tester of blocks (a model).

**How it showed.** Once both its boards were hot, a match got `ERR` if it also had `ZREMRANGEBYRANK`, `LREM`, `LINSERT`, `DELEX` or `GETEX`, or read 40 KB. The manual allowed all of those.

**Cause.** Only an open share may hold a hot board, and one share that votes makes all vote. These commands voted, since their work depends on the data. So did a block with over 32 KiB of replies.

**Fix.** They are now open, and [hold their keys alone](../lone-shares.md). Long replies make a block vote only if it holds no hot board. Below level 7 a node refuses such a Prepare, and the block votes as before, after one more round trip. `COPY` still votes, and the manual now names it.

**Cost.** A match that trims the smaller board keeps that board to itself for its three commits.

**Tests.** `TestSharingOfEachKindOfShare`, `TestBlockWithLongRepliesStaysOpenOnlyToHoldAHotBoard` and `TestBlockVotesIfAnOldPartitionCannotOpenIt`.
