# L33: folders that a forced recovery gave up passed for whole

**Found by** the author of [L5](L5.md), and shown by its tester. The folders moved, a recovery was forced on those left behind, and writes were acknowledged. Started on the moved ones again, the cluster served their old values under `HEALTHY`.

**Cause.** The moved folders were level with their marks. A length can't rank two histories.

**Fix.** A node that finds its folder behind notes, beside the marks, which folders were ahead. When it sees a recovery forced, and before it acts on that map, it puts their marks beyond every log.
Doing so at the start was rejected: going back to the good folders must mend a mistaken start.
For the same reason, a folder that is behind no longer notes a move.

**Cost.** After any forced recovery, going back to a folder that was given up counts as old for all its partitions.

**What remains.** Nothing is noted if the node dies between the order and the map that it leads to, or if the old folder moves again before the recovery. The partition's other nodes note it for their own folders. Notes age out as marks do.

**Tests.** The end of `TestFoldersLeftBehindByAMoveAreOld`, and `TestRivalsAreOldOnceARecoveryIsForced`.
