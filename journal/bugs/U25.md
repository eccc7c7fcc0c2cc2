# U25: a drill where the folders once were made the live cluster need a force

**Found by** the test of the fix for [L5](L5.md). The folders were moved to other paths and back. A drill then ran on copies at those paths, with its own controllers. At its next restart the live cluster served nothing. Release 0.3 served.

**Cause.** The notes of the moves still led from the live marks to those paths, and the copies had the same disk IDs. So the drill's writes counted as the live folders'.

**Fix.** A folder that arrives at a path with other controllers hands that path's moves, in both directions, to a frozen copy of the mark. Deleting them would let a folder from two moves ago pass for whole.

**Cost.** A few directory listings at such a start.

**What remains.** A copy with the same controllers' addresses can't be told from a move, except under `tallow dev` ([L5](L5.md#copies-of-tallow-devs-folder)).

**Tests.** `TestDrillWhereTheFoldersOnceWereLeavesTheOriginalWhole` and `TestStrangerAtAPathLeavesTheMovesThroughIt`.
