# D83: writes that add no data filled every disk

**Found by** a tester. 40,000 sliding `EXPIRE`s or `HDEL`s of keys of 4 KB ended all three replicas within 7 s, and again at each start. It took only a disk with under about 300 MiB free. Fast `ZPOPMIN` drains did much the same.

**Cause.** Any change to a packed value writes its whole record anew, and a member's tombstone repeats its name. The old copies go only with a compaction and a blob rewrite, which need room themselves. A full disk admitted such writes without limit.

**Fix.** While a replica has no room to grow, a primary counts what each call rewrites (`exec/handler/rewrites.go`), and admits a share of what is spare (`exec/engine/rewrites.go`).
The share shrinks with the room, so the writes go as fast as the space comes back. Deleting whole keys is never counted.
A short disk now also starts freeing once garbage is an eighth of what is spare. On a large disk, 1% of the data is more than all of that.

**Cost.** With room to grow, one comparison. On full disks of 400 MiB, about 1,100 such writes of 4 KB a second are admitted, and the rest get `OOM`. The tester's runs kept over 30 MiB free.

**A regression,** found by a tester: with 16 MiB left, a trickle of `EXPIRE`s took each opening, and an `LTRIM` that would have ended the shortage got none. One that frees a mebibyte is no longer counted (`TestSmallRewritesDoNotShutOutATrimThatFreesMuch`). Other removals still share the ration.

**Rejected.** Holding the writes, since a `DEL` would wait behind them. Refusing them like `SET`, since pops and `HDEL` are ways to make room.

**Limit.** Members are taken to be of their set's average size. If they are longer, the room falls faster, and the share with it.

**Tests.** `TestFullDiskRationsRewritesByWhatTheyWrite`, `TestRewritesAreAdmittedAgainWhileTheRoomLasts`, `TestOneRewriteMustFitInAFullDisk`, `TestLargeFullDiskFreesOldCopiesBeforeTheyTakeWhatIsSpare`.
