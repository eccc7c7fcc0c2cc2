# G5: a second rebuild of the map took a refilled node for empty

**Found by** the simulator, in one seed of a million (572628 at 35f819b). It is open, and has not been tried on real processes.

One node lost its disk, and the controllers lost theirs. The map was rebuilt, and the node refilled. Within half a second another node lost its disk, and the controllers theirs again. The partition then had no primary, with two whole replicas.

**Cause.** No node had yet saved a map from after the first rebuild's failover. By the one that they had, the first node was still empty ([A38](A38.md)). With two empty members, a rebuilt set has no floor (R6), so it waits for an operator.

**No fix was tried.** The refilled folder's own log does not prove that its copy was ever whole, and taking its word for that is what lost writes in A38.

**Test.** `TestOpenBugSecondRebuildTakesARefilledNodeForEmpty`.
