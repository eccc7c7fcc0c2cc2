# D59: on a full disk, blocks of `HGET` and `EXPIRE` ended all three replicas

**Found by** a tester, with 6,000 blocks under `ONCE` that each read 20 KB.

**Cause.** [D36](D36.md)'s check went by an estimate that took most reads for one byte. Replies that were admitted and not yet stored did not count either.

**Fix.** The check goes by a bound: all of each key that the call reads. While less than 2 GiB is left, a stored reply is promised its estimated room, and a call whose bound is large beside the room waits as in [D57](D57.md).

**Cost.** On a disk that is running out, a block under an ID that reads a short field of a large hash gets `OOM` too.

**Tests.** `TestDiskThatIsRunningOutStoresNoCopiesOfItsData`, `TestWriteRunsOnlyIfWhatItStoresFits`. A stored reply now draws on [a grant in the log](../disk-grants.md).
