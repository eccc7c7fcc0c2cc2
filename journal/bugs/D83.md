# D83: writes that add no data filled every disk

**Found by** a tester. 40,000 sliding `EXPIRE`s or `HDEL`s of keys of 4 KB ended all three replicas within 7 s, and again at each start. It took only a disk with under about 300 MiB free. Fast `ZPOPMIN` drains did much the same.

**Cause.** Any change to a packed value writes its whole record anew, and a member's tombstone repeats its name. The old copies go only with a compaction and a blob rewrite, which need room themselves. A full disk admitted such writes without limit.

**Fix.** While a replica has no room to grow, a primary counts what each call rewrites (`exec/handler/rewrites.go`), and admits a share of what is spare (`exec/engine/rewrites.go`).
The share shrinks with the room, so the writes go as fast as the space comes back. Deleting whole keys is never counted.
A short disk now also starts freeing once garbage is an eighth of what is spare. On a large disk, 1% of the data is more than all of that.

**Cost.** With room to grow, one comparison. On full disks of 400 MiB, about 1,100 such writes of 4 KB a second are admitted, and the rest get `OOM`. The tester's runs kept over 30 MiB free.

**A regression,** found by a tester: with 16 MiB left, a trickle of `EXPIRE`s took each opening, and an `LTRIM` that would have ended the shortage got none. One that frees a mebibyte is no longer counted (`TestSmallRewritesDoNotShutOutATrimThatFreesMuch`). Other removals still share the ration.

**Later,** a tester found such trims refused inside a block, or when the list's average hid what they free. Each command is now judged by itself, and trims of long lists have a quota of their own.

Keys could not be expired to make room either: of 185,000 pipelined `EXPIRE key 5` on full disks of 700 MiB, 33,000 were admitted. An expiry that brings a key's end nearer now waits for the quota, for up to 2 s.
All then ran, at about 6,500 a second. With values of 4 KB, or with another program's files on the disk, up to 3% of a batch still got an error (`TestExpiryThatFreesAFullDiskWaitsForTheQuota`).

**Rejected.** Holding all such writes, since a `DEL` would wait behind them. Refusing them like `SET`, since pops and `HDEL` are ways to make room.

**Limit.** Members are taken to be of their set's average size. If they are longer, the room falls faster, and the share with it.

**Tests.** `TestFullDiskRationsRewritesByWhatTheyWrite`, `TestRewritesAreAdmittedAgainWhileTheRoomLasts`, `TestOneRewriteMustFitInAFullDisk`, `TestLargeFullDiskFreesOldCopiesBeforeTheyTakeWhatIsSpare`.
