# U3: scripts that only set expiries filled every disk

**Found by** the review of c65b260.

**How it showed.** Three disks of 300 MiB held 7,500 strings of 30 KB, with 54 MiB free. Fifteen pipelined scripts gave each an expiry. Every node exited for want of space, and again at each start.

**Cause.** The disk meter counted only added data. But a change writes its whole record anew, and the old copy stays until a compaction. The primary's quota for that starts only on a full disk, and can't see into a script.

**Fix.** From level 5 the meter counts rewrites, in `data/values/diskmeter_rewrites.go`. Replicas differ in their encodings, so each counts as where it is largest.

| what is written | where it is counted |
| --- | --- |
| A key's record, with a packed value or a list's end | `Key.touch`, which every change passes. Deleting the key takes it off again |
| A string's chunk, a stream's page, the bundle of an `LSET`, and the elements that `LINSERT` or `LREM` move near an end | `chargePiece`, up to the value's size |
| A member's tombstone | `chargeRemoval` |

Three kinds of write differ between replicas, so no charge can count them:

- A call that only opened a packed hash saved it without its expired fields. That is now left to the sweep.
- The sweep puts such hashes off while the disk is running out, and goes on to the keys behind them.
- Each copy of a hash repeated its expired fields that were yet to be swept. Up to 4 MiB of them are now reclaimed first. More are copied by a job, which waits for space.

Entries of level 4 can't be refused. A replica now holds a large rewrite back until it fits, so it gets through them as fast as it frees the old copies.
A disk that 0.3.0 has already filled has about 8 MiB left, which is too little to free any. Its node now stays up, and the partition waits for more space.

**Keeping ordinary writes out of it.**

| choice | why |
| --- | --- |
| A call has 512 bytes of rewrites and 4 KiB of tombstones free | An update of a large board, a counter and a small removal still draw nothing |
| A call's first key is free if one of the last 8 entries changed it | A flush writes a busy record once. This covers a queue, and a board that is still small |
| The first 64 KiB count once, not three times | The weight is for raised grants that several primaries give at once |
| The ledger holds back no more for rewrites than the store has written | Or a busy bitmap would use up a roomy disk on paper |
| A standing grant is renewed ahead of a pipeline, by its recent draws | Or such a pipeline would be stopped at the end of each grant |

The same 7,500 `EXPIRE` in a plain pipeline at first got `TRYAGAIN` after about a thousand. A stop queues the held requests anew, and they lost the time at which their pipeline had last moved.
`TestPipelineThatKeepsMovingThroughStopsDoesNotTimeOut` shows that.

**Cost.** A large rewrite needs three times its size free, so the scripts above get `OOM`. A slot of a block across slots can rewrite about 21 MiB. Long pipelines of rewrites are slower on a nearly full disk.
A string of 8 to 32 KiB is charged whole even once it is in chunks.

**Not covered.** An edit deep within a list is still charged its average share of a rewrite; see [disk-grants.md](../disk-grants.md).

**Tests.** `exec/engine/rewritecharge_test.go`. `TestEveryCommandIsChargedForWhatItWrites` compares the bytes that the store writes with the charge, for every write in the table of commands.
