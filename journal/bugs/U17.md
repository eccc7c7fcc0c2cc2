# U17: a new replica ran every old stored union again

Found by the review of c65b260. After 40 s of `SUNIONSTORE`, an idle partition of 1 MB took 41 s to move.

**Cause.** Short entries leave the log untrimmed, and an empty replica was fed from the log whenever that was whole.

**Fix.** Each replica adds up how long its entries have run. From a second on, an empty follower gets a snapshot (`isSlowToReplay`). So it does after a restart, when that time is unknown. The move took 0.4 s.
A backup that has only been away replays what it missed, with [time to do so](U7.md).

**Cost.** More small partitions move by snapshot, and so at `--copy-rate`.

**Test.** `TestEmptyReplicaGetsASnapshotIfTheLogIsSlowToReplay`.
