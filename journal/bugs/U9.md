# U9: a full disk refuses deletes and reads across slots

**Found by** the review of c65b260.

**How it showed.** `DEL` in a block, `LMPOP`, `SUNION` and `PFCOUNT` across slots got `OOM ... reads and deletes still work`.

**Cause.** Each step was judged alone. One with a request ID and no write of its own passed for a read that only stores its reply. And the scratch keys of a union counted as growth.

**Fix.** A Prepare stores no reply, and one without a request ID belongs to a block that writes nothing. A Decide counts the writes of its other slots. Once half the space kept for deleting is gone, it is refused if it would store much of their data.

**What remains.** A block that both deletes and takes a union across slots is still refused, since its node can't tell the scratch keys from others.

**Cost.** None.

**Test.** `TestFullDiskAdmitsTheStepsOfABlockThatAddsNothing` in `internal/exec/engine`.
