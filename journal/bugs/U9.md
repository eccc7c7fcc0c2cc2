# U9: a full disk refuses deletes and reads across slots

**Found by** the review of c65b260.

**How it showed.** `DEL` in a block, `LMPOP`, `SUNION` and `PFCOUNT` across slots got `OOM ... reads and deletes still work`.

**Cause.** Each step was judged alone. One with a request ID and no write of its own passed for a read that only stores its reply. And the scratch keys of a union counted as growth.

**Fix.** A Prepare stores no reply, and one without a request ID belongs to a block that writes nothing. A Decide counts the writes of its other slots. Once half the space kept for deleting is gone, it is refused if it would store much of their data.

A block that both deletes and takes a union has a request ID, so its scratch keys were still refused. A step now counts as growth only if it adds to a key that it does not then delete.

**Cost.** None.

**Test.** `TestFullDiskAdmitsTheStepsOfABlockThatAddsNothing` and `TestFullDiskAdmitsScratchKeysBesideADelete` in `internal/exec/engine`.
