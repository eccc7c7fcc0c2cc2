# L48: a conditional delete lets a block grow a full disk

**Found by** a tester of [U9](U9.md). It was never released.

**How it showed.** While `SET` got `OOM`, a block across slots stored 100 kB, if its `SET` was followed by a `DELIFEQ` that did not match, or by a `DROPREPLY`.

**Cause.** A step may fill a key that it then deletes. Any command that can only delete passed for one that surely does.

**Fix.** Only `DEL` and `UNLINK` count (`keepsGrowth` in `exec/engine`).

**Cost.** None.

**Test.** `TestFullDiskAdmitsScratchKeysBesideADelete`.
