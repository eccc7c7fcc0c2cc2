# L43: restored controllers counted by an old map's machines and copies

**Found by** the test of the fix for [U8](U8.md), which caused it. Three of five machines froze, and the operator ran `tallow copies 3`. The controllers' folders were then restored from copies while the other two machines were down.
The three thawed, and served the value from before. The last write stayed lost when its holders returned. Release 0.3 waited for them.

**Cause.** The [census](../census.md) did without as many machines as the old map allowed. Two nodes that shared a machine in that map also counted as one, though one had moved since.

**Fix.** Controllers whose folders show cause do without one absent node at most, and only if every other is heard on its own folder. Nodes that are all present, on empty disks, count as before.

To treat a node that changes machine as a newcomer would cover an unnoticed rollback too. It was not built: when every disk moves, no node is left to introduce the others.

**Cost.** Restored controllers wait for a dead machine of several nodes, or for its replacement, as release 0.3 did.

**What remains.** A fall in the number of copies, after a rollback that nothing shows. [A change of machine](../census.md#a-change-of-machine) has since been covered.

**Tests.** The scenarios `restored_controllers_miss_that_five_copies_became_three` and `restored_controllers_miss_that_a_node_changed_machine`.
