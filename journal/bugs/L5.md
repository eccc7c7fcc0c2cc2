# L5: folders that a move left behind passed for whole

**Found by** the review of c65b260. All folders were copied to new paths, and took writes there. Started on the old paths again, the cluster served old values under `HEALTHY`.

**Cause.** A mark is named by its folder's path ([A6](A6.md)). The copy read its original's mark, but nothing led from the original to the copy's.

**Fix.** Before it logs anything, a node or controller at a new path notes the move beside the marks. A mark counts all those that such notes lead to, through any number of moves.
A node's copy that is itself behind notes nothing, so going back to the good folders mends a mistaken start.

Setting the old mark to "superseded" was rejected: it would condemn a folder that is moved back, or whose copy never wrote.

**The simulator** had a copy and its original share one mark, which hid this bug. It [now has paths](V5-simulator.md).

**Cost.** A few directory listings at each start, and an empty file in each place for each move.

**What remains.** A note ages out as the old path's mark does. A move to another machine, or to wholly other controllers' addresses, leaves none.
[L33](L33.md) deals with a recovery on the folders left behind, and [U25](U25.md) with a drill at a former path.

**Tests.** `TestFoldersLeftBehindByAMoveAreOld` and `TestMarkFollowsItsFolder`.

## Copies of tallow dev's folder

**Found by** the test of that fix. After `tallow dev` had run on a copy of its folder, at the same port, the original asked for a forced recovery. So did the copy once the original had run on, as in release 0.3.

**Cause.** The same controllers' addresses were taken for the same cluster, and every `tallow dev` has the same.

**Fix.** `tallow dev` tells its members that another path is another cluster. A folder that is put back in place is still noticed, which it would not be with the marks inside the folder.

**Test.** `TestFolderAndItsCopyTakeTurnsAtOnePort`.

## Moves that leave no trace: open

If the nodes or the controllers stay, they notice the others' old folders. A move of both goes unnoticed.

| move | why it can't be noticed |
| --- | --- |
| Every folder, to other machines | No process runs on the former machines meanwhile, so nothing there changes. Their next start has the very inputs of a restart after the folders were only copied, which must serve |
| On the same machines, to wholly other controllers' addresses | The marks do show that a copy has run. But that is also a drill, which must leave its original whole ([U25](U25.md)) |

Having the moved controllers call their former addresses was rejected. It works only while both clusters run, and would let a drill stop the live one. Only the operator knows which copy is meant to go on.

**A second reader** found the first row sound. Only something outside both sets of machines could tell, such as a command that retires the former folders, or a gateway that has outlived the move.

The second row is a choice, and a narrower one than it says. A drill's original runs on after the copy is made, and a moved one does not. This design is reasoned, and not built:

1. A copy with other controllers notes its arrival beside the original's mark, but only if that mark is just where the copy's log ends, and the original's lock is free.
2. An original that finds such a note counts as old, and so refuses until `tallow recover`.

A drill beside a running cluster leaves no note. The price is a forced recovery, which loses nothing, after a drill that began on the same machines while the cluster was still stopped. Release 0.3 serves then.

**Tests.** `TestOpenBugFoldersLeftOnFormerMachinesPassForWhole` and `TestOpenBugFoldersLeftWithFormerControllersPassForWhole`.
