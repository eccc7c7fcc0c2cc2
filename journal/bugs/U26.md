# U26: one folder from an earlier recovery stops the whole cluster

**Found by** the test of the fix for [L4](L4.md). A cluster was twice recovered by force from the same snapshots. One node was then started on its folder from the first recovery. Every partition stopped, and asked for another force. Release 0.3 stops too.

**Cause.** The node had seen a higher map version than the second history had reached. The controllers took that for history that they had lost, and rebuilt the map from the node's, in which the other nodes' disks count as old. With a lower version, the node simply catches up.

**Fix.** Since [L33](L33.md) the marks show that a folder was given up, and the node now says so as it registers. Controllers whose own history has a forced recovery don't count its map against theirs, once the other machines have [vouched](../census.md) for that.
The node then sets its data aside in `damaged/`, and starts again empty: its log and map can't follow lower versions. If over a quorum of machines have gone back, their map counts as before.

**Cost.** That node is refilled whole.

**What remains.** A folder without its marks still sets off the rebuild. Nothing then tells it from the only witness of history that the controllers have lost.

**Test.** `TestFolderFromAnEarlierRecoveryLeavesTheMapAlone`, in a running cluster and in a restart of all.
