# B17: `CLUSTER NODES` left out a node that was down

**Found by** a tester. Lettuce takes the list for the cluster's members, and never dialled that node again.

**Cause.** The list left out dead nodes without slots, to spare clients the attempt.

**Fix.** It has every node that is not removed, and flags a dead one `fail` and `disconnected`, as Valkey does. `CLUSTER SHARDS` is as it was. Lettuce itself was not run.

**Test.** `TestReplies` in `internal/proto/topology`, which expected the omission.
