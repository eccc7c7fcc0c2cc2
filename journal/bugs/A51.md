# A51: after a forced rebuild, `recover` called a total loss harmless

**Found by** a tester. As in [A50](A50.md), but with n1 and n2 both away. `recover` said "lose no acknowledged write", forced at once, and the two intact folders were overwritten as they returned.

**Cause.** The rebuilt set had only the members of a stale map and the nodes that had offered. So one member seemed to be missing, which is harmless.

**Fix.** A missing replica is a member of the rebuilt set. A stale map may not even name the replica, so after a rebuild a missing member is harmless only if no node of another machine is missing.
Otherwise `recover` says what may be lost, looks whether those nodes still run, and takes a second run.

**What is left.** With one member on an empty folder, the other two stale, and the last holder missing and unknown to them, the forced rebuild goes on with no further word. `recover` says so before it rebuilds.

**Tests.** `TestForcedRebuildCountsEachMissingReplicaAsAMember`, `TestRebuiltMapVouchesForNoLossOnlyIfOneMachineIsMissing`.
