# S6: a rebuild of the map undid a deletion

**Found by** the review of c65b260. Controllers on old folders confirmed `ACL DELUSER`. The user was back once a node returned with a later map. Running nodes then exited, saying that another process had their name.

**Cause.** The rebuild took the users of the map with the highest version, though both histories had confirmed changes. It also takes the incarnation from a process that only the other history admitted, which the node mistook for a rival.

**Fix.** Every offer carries its users and their history, and the rebuild merges them user by user (`failover/usermerge.go`). The node starts again by itself.
Preferring the later change would have undone the other side's revocations. Refusing changes while a node is unheard would have blocked revocations, and missed a rollback that leaves no trace.

**Cost.** A user whom both histories have changed loses all its rules.

**Test.** `TestRebuildKeepsTheRevocationsOfBothHistories`, `TestMergeOfUsersUndoesNoChange`. The review's case waits only 3 s for the deletion, which now takes that long beside a dead node, so it passes without reaching the rebuild. With 15 s it gets there, and passes.
