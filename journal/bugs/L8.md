# L8: a rebuild overwrote a late newcomer, and let an older copy's links pass

**Found by** the review of c65b260, in [A50](A50.md), [A51](A51.md) and [A53](A53.md).

## The newcomer

**Cause.** A node that was added while all but one were down could take writes with that one. Once its partner's disk and the controllers' were lost, no map named it, so the rebuild did not wait for it.

**Fix.** The rebuild can't tell this from the loss of one disk, so the state is prevented: a new node joins no set until nodes of two machines have saved a map that names it (R18).
A forced rebuild without the last holder now leaves the partition [held](../census.md), where it went on with no further word.

**Cost.** With one machine left, a node under a new name does not revive a partition by itself. It takes a second old machine, or `tallow recover`, as status says. A replacement under an old name is not affected.
The rule at first also stopped a cluster whose old nodes had all moved to one machine, for good. It is now enough that all of them know (`TestNodesThatComeBackOnOneMachineCountOnceAndAreSpreadAgain`).

**Test.** The scenario `new_node_that_one_machine_knows_of_joins_no_set`.

## The links

**Cause.** A rebuild drops the earlier eras, and a history has no say on a stamp from before its first.

**Fix.** The rebuilt map notes the era that admitted each running process. A peer from before the first era must be current, and from that era. It costs nothing.

**Test.** `TestRebuiltMapAdmitsNoProcessOfAnOlderCopy`.
