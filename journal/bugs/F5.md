# F5: one bad block set aside a whole store

Found by a review. Unrelated damage on two nodes stopped their common partitions, and on three it left nothing.

**Cause.** The node gave up its log with its store, and so counted as empty for every partition.

**Fix.** It keeps the log, copies every partition that can still be read to a new store, and condemns only the rest. A damaged log no longer costs the store. See [the design](../damage.md).

**Cost.** The node is away while it copies. A disk that is over half full has no room for the copy: see [D38](D38.md).

**Limits.** A partition whose three copies are all condemned stops, even if the bad pages differ. Two damaged logs still count as two empty disks: nothing can show
whose entries a bad record held, so `tallow recover` must decide, though it now has their stores to choose from.

**Tests.** `TestUnrelatedDamageOnEveryNodeLosesNothing`, `TestTwoWreckedStoresNeedNoOperator` and `TestSalvageKeepsWhatOneBadPageSpares`.
