# L5: folders that a move left behind passed for whole

**Found by** the review of c65b260. All folders were copied to new paths, and took writes there. Started on the old paths again, the cluster served old values under `HEALTHY`.

**Cause.** A mark is named by its folder's path ([A6](A6.md)). The copy read its original's mark, but nothing led from the original to the copy's.

**Fix.** Before it logs anything, a node or controller at a new path notes the move beside the marks. A mark counts all those that such notes lead to, through any number of moves.
A node's copy that is itself behind notes nothing, so going back to the good folders mends a mistaken start.

Setting the old mark to "superseded" was rejected: it would condemn a folder that is moved back, or whose copy never wrote.

**The simulator** had a copy and its original share one mark, which hid this bug. It [now has paths](V5-simulator.md).

**Cost.** A few directory listings at each start, and an empty file in each place for each move.

**Notes aged out.** Nothing touched a note once it was written, so the cleaner of `/var/tmp` removed it after a month, and the folder left behind passed for whole again.
A running process now touches every note that leads to its mark, and that of its recoveries (`TestNotesLastAsLongAsTheMarkThatTheyLeadTo`).

[L33](L33.md) deals with a recovery on the folders left behind, and [U25](U25.md) with a drill at a former path.

**Tests.** `TestFoldersLeftBehindByAMoveAreOld` and `TestMarkFollowsItsFolder`.

## Copies of tallow dev's folder

**Found by** the test of that fix. After `tallow dev` had run on a copy of its folder, at the same port, the original asked for a forced recovery. So did the copy once the original had run on, as in release 0.3.

**Cause.** The same controllers' addresses were taken for the same cluster, and every `tallow dev` has the same.

**Fix.** `tallow dev` tells its members that another path is another cluster. A folder that is put back in place is still noticed, which it would not be with the marks inside the folder.

**Test.** `TestFolderAndItsCopyTakeTurnsAtOnePort`.

## A move to other controllers

A copy that runs on the same machines, under wholly other controllers, may be a move or a drill. A drill must leave its original whole ([U25](U25.md)), so both were taken for drills.

**Fix.** It is a move if it keeps the cluster's secret, its original had stopped, and the original logs nothing afterwards. The manual has always given a drill a secret of its own.
Such a copy notes where the two logs parted. An original that is still there counts as old. A recovery on either cluster gives up nothing of the other.

The first design went without the secret. But U25's test then has the very steps of this bug's, and wants the opposite. Its drill now has its own secret.

**Cost.** A drill with the same secret, or with none on both sides, that starts while the cluster is still stopped leaves that cluster in need of `tallow recover`, which loses nothing. Release 0.3 serves then.
The saved map has 15 bits of the secret's hash. A move that also changes the secret, or whose folders release 0.3 last ran on, still passes for a drill.
At first that hash was taken only at the start, so a move after a change of secret in place passed for one too (`TestSavedMapFollowsASecretThatWasChangedInPlace`).

**Tests.** `TestFoldersLeftWithFormerControllersAreOld` and `TestDepartureCountsOnlyWhileTheOriginalHasLoggedNothing`.

## A move to other machines: a limit

If the nodes or the controllers stay, they notice the others' old folders. If both move, nothing can.

**Proof.** In both runs the cluster stops, and its folders are copied to other machines.

| | X | Y |
| --- | --- | --- |
| 1 | The copies start, take writes, and stop | The copies are kept as a backup |
| 2 | The former machines start | The same |

No process runs on the former machines in step 1, and none on the others in step 2. So step 2 has the same inputs in both runs. Y is a plain restart, which must serve, so X serves too.
Only the operator can tell, and does so by deleting the former folders. A command that retires them would be the same step under another name.

**Other controllers and another secret.** On the same machines, such a copy is by definition a drill, after which its original must serve. A move of that kind has the very same steps, so it is taken for one.

Having the moved controllers call their former addresses was rejected. It works only while both clusters run, and would let a drill stop the live one.

**Test.** `TestLimitFoldersLeftOnFormerMachinesPassForWhole`.

## Second reader

**The proof for a move to other machines holds,** and so does that for other controllers and another secret.

**One row of the guarantees had no proof:** all folders are replaced by copies that have since run as another cluster. The machine's marks are still there, so this need not look like a restart.
It passes only because a mark is a length, and the copy's log has grown as long. A random number drawn at each start, and kept in both log and mark, would show that the copy has branched off.
It stays a limit only if the marks are lost or rolled back too.

**Fix** (`marks/starts.go`). A node's folder lists its starts, each with a random number and the log's length at the time, and the last number is noted beside the mark. The folder counts as old if it lacks that start, or has a later one that began below the mark.
The second half is for a copy that was taken during the run. A folder that went to another machine and came back passes both. Controllers have no such list, since no partition serves once its nodes have noticed.

**Cost.** Three syncs at each start. A fresh copy in a former drill's place has the very steps of this bug, so it counts as old too.

**Tests.** `TestFoldersOfADrillDoNotPassForTheClusters` and `TestFolderMustHaveBeenThroughTheLastRunAtItsPath`.

**A failure of that test.** On a crowded machine, all of the drill's folders once passed. Every test kept its marks in the machine's two places, which hold 1,024 files each. Those turned over in under a minute, while the live cluster had been stopped for 100 s.
Each test of the current program now has places of its own (`TestMarksAreSharedOnlyWithinATest`).
