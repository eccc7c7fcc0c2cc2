# G5: a second rebuild of the map took a refilled node for empty

**Found by** the simulator, in one seed of a million (572628 at 35f819b). It has not been tried on real processes.

One node lost its disk, and the controllers lost theirs. The map was rebuilt, and the node refilled. Within half a second another node lost its disk, and the controllers theirs again. The partition then had no primary, with two whole replicas.

**Cause.** No node had yet saved a map from after the first rebuild's failover. By the one that they had, the first node was still empty ([A38](A38.md)). With two empty members, a rebuilt set has no floor (R6), so it waits for an operator.

**Fix.** The length of a refilled log proves nothing, and taking its word is what lost writes in A38. But its epoch does. A log that reaches a later epoch than the saved set's has all that the set committed,
since that epoch's leader had (R8). If the folder also holds the process that the saved map has for the node, it has lost nothing since. Such a copy now counts.

**What remains.** A node that was refilled within the saved set's own epoch looks half filled, until some node has saved the set that names it. The node does so as soon as it hears of that set.
A second disk and all the controllers' folders would have to be lost before then, and the partition would wait for `tallow recover`.

**A second reader** found this sound, by reading alone: what remains is a refusal, and loses nothing.

**Tests.** The scenario `refilled_folder_counts_after_a_second_rebuild`, and a broken rule for each direction.
