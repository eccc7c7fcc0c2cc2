# A38: a half-refilled folder passed for intact after a rebuild of the map

**Found by** a tester, against the fix of [A28](A28.md). One backup was down. The other started empty and got some entries, the primary restarted empty, the first returned,
and the controllers' folders were lost. Half of 6,000 keys were then lost under HEALTHY.

**Cause.** After a rebuild, a folder that had been swapped in counted as empty only if it had no entry. That was a guess at what only the lost records knew: whose writes the folder holds.

**Fix.** The map now carries that list for each node, and a folder saves the map that admits it before it logs anything. After a rebuild, a member of the last set that served
counts as empty unless its folder lists that member. This replaces A28's marks.

- Controllers on old folders can give a stray folder the number of a real process. So a folder that another history admitted is believed only if it is the one that the rebuilt map has for the node.
- A refilled node saves at once when a set stops naming its old folder's process. Otherwise it would count as empty for 2 s longer.

**Found on the way.** The simulator never drew many emptied disks together with lost controllers. A search with both lost writes in 3 seeds of 20,000: a replica had joined a set in the 2 s
before the loss, and was then emptied with the primary. Nobody asked it, since it was in no saved set and held nothing. Now a replica that is on another folder than the saved map has is asked too.

**Left.** That search still loses writes in 5 seeds of 80,000. Each has two bad disks and no controller's folder, and the last set was unsaved, or saved only on the bad disks. That is [A6](A6.md).
With cloned machines and restored controllers among the faults too, it is 7 seeds of 20,000, the same ones with and without the fix of [G5](G5.md). Each loses its write just after a rebuild; [L18](L18.md) has since traced and fixed that.

**Cost.** One sync of the map at each start of a node, and a few during a refill.

**Tests.** The scenarios `half_refilled_folder_counts_as_empty_after_a_rebuild` and `replica_that_joined_unsaved_and_was_emptied_counts_after_a_rebuild`, and `TestFolderFromAnotherHistoryIsNotTakenAtItsWord`.
