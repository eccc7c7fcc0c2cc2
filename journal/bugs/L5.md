# L5: folders that a move left behind passed for whole

**Found by** the review of c65b260. All folders were copied to new paths, and took writes there. Started on the old paths again, the cluster served old values under `HEALTHY`.

**Cause.** A mark is named by its folder's path ([A6](A6.md)). The copy read its original's mark, but nothing led from the original to the copy's.

**Fix.** Before it logs anything, a node or controller at a new path notes the move beside the marks. A mark counts all those that such notes lead to, through any number of moves.
A node's copy that is itself behind notes nothing, so going back to the good folders mends a mistaken start.

Setting the old mark to "superseded" was rejected: it would condemn a folder that is moved back, or whose copy never wrote.

**The simulator** has a copy and its original share one mark. That hid this bug, as real folders shared it in one direction only. They now do in both, so the model is unchanged. It has no paths: only the tests below cover those.

**Cost.** A few directory listings at each start, and an empty file in each place for each move.

**What remains.** A note ages out as the old path's mark does. A move to another machine, or to wholly other controllers' addresses, leaves none.
[L33](L33.md) deals with a recovery on the folders left behind, and [U25](U25.md) with a drill at a former path.

**Tests.** `TestFoldersLeftBehindByAMoveAreOld` and `TestMarkFollowsItsFolder`.
