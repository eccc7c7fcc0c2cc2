# U44: a drill's recovery holds a live cluster that takes its paths

**Open.** **Found by** reading the [note of recoveries](../census.md#a-forgotten-recovery).

**How it showed.** A copy of a cluster was recovered by force, and deleted. The live controllers then moved to its paths while a primary was dead, and the partition did not fail over until that node returned. No write was lost.
The note belongs to a path and not to the machine, so a cluster that keeps its own paths is not held.

**Cause,** by reading, since the move was not tried after a drill with no recovery. A copy has its original's cluster ID, so its note reads as a recovery that the live map has forgotten.

**Not built.** The note could name the controllers and the secret, and be ignored where both differ. But a cluster that has lost its controllers may get new ones and a new secret, and would then forget a real recovery. That trades a stall for lost writes.

**To avoid it,** don't reuse a drill's paths, or have every node up for that move.

**Test.** `TestOpenBugRecoveryOfADrillHoldsAClusterThatTakesItsPath`.
