# U26: one folder from an earlier recovery stops the whole cluster (open)

**Found by** the test of the fix for [L4](L4.md). A cluster was twice recovered by force from the same snapshots. One node was then started on its folder from the first recovery. Every partition stopped, and asked for another force. Release 0.3 stops too.

**Cause.** The node had seen a higher map version than the second history had reached. The controllers took that for history that they had lost, and rebuilt the map from the node's, in which the other nodes' disks count as old. With a lower version, the node simply catches up.

**Design, not tried.** A node that has found its folder behind could withhold its map, but that map is the only witness when the controllers are older still. Since [L33](L33.md) the marks can show that a folder was given up, so withhold it in that case alone.

**Test.** `TestOpenBugFolderFromAnEarlierRecoveryUnseatsTheMap` is expected to fail.
