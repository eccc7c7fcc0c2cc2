# L8: a rebuild overwrote a late newcomer, and let an older copy's links pass

**Found by** the review of c65b260, in [A50](A50.md), [A51](A51.md) and [A53](A53.md).

## The newcomer

**Cause.** A node that was added while all but one were down could take writes with that one. Once its partner's disk and the controllers' were lost, no map named it, so the rebuild did not wait for it.

**Fix.** The rebuild can't tell this from the loss of one disk, so the state is prevented: a new node joins no set until nodes of two machines have saved a map that names it (R18).
A forced rebuild without the last holder now leaves the partition [held](../census.md), where it went on with no further word.

**Cost.** With one machine left, a node under a new name does not revive a partition by itself. It takes a second old machine, or `tallow recover`, as status says. A replacement under an old name is not affected.
The rule at first also stopped a cluster whose old nodes had all moved to one machine, for good. It is now enough that all of them know (`TestNodesThatComeBackOnOneMachineCountOnceAndAreSpreadAgain`).
That is safe, since no node is then left that could return without knowing, unless that machine is itself rolled back. But "all" included removed and dormant nodes, so any earlier removal still stopped such a cluster. It no longer does.

**Tests.** The scenarios `new_node_that_one_machine_knows_of_joins_no_set`, `rebuild_knows_nothing_of_a_new_node` and `new_node_revives_one_machine_after_a_removal`.

### Why the new node can't revive the partition: open

Release 0.3 promised that a partition which can't serve gets a new replica at once, and kept that for a new name too. Take a partition on a, b and c, and two runs.

| | X | Y |
| --- | --- | --- |
| 1 | b and c lose power | b and c lose power |
| 2 | d joins, and acknowledges a write with a. It then stops | Nothing |
| 3 | The machines of a and the controllers are replaced | The same |
| 4 | b, c and the new machines start | The same |

Only a, d and the controllers run in step 2, so only they can keep evidence of it, and none of them takes part in step 4. Every input of step 4 is therefore the same in both runs, and so is its outcome. One of three promises must go:

| give up | it then takes | and costs |
| --- | --- | --- |
| **Step 2 of X** | Two machines down, and a spare that is new | `tallow recover`, or a lost node's name for the spare. No write is lost |
| Service after Y | The controllers and one machine lost | A forced recovery, for faults that are promised to need none |
| X's write | All of X | An acknowledged write, under `HEALTHY` |

The same holds with no rebuild. Let b and c be only cut off, let step 3 roll the controllers back whole, and leave a down. Y is then a restart of the controllers with one node dead, which must not stop a partition.
A power cut would not do here: after one, a dead node takes a forced recovery anyway (R6).

| attempt | result |
| --- | --- |
| Let one machine introduce a node | Loses X's write at the first seed. It is kept as the breakage "R18 one machine may introduce a node" |
| Also note the node in the marks, as a [forced recovery](../census.md#a-forgotten-recovery) now is. Not built | Covers lost folders, but not lost machines. It would bring back a loss of data to spare a command |
| Also refuse a rebuild unless some marks have survived. Not built | Gives up Y for replaced machines and containers, and still loses the write in the rollback |

**Test.** `TestOpenBugNewNodeRevivesNoPartitionOnItsLastMachine`.

**A second look** found the argument sound, but only where b and c go at once. If c outlives b, it could first save a map which says that a may introduce a node alone.
That map would expose a rollback, and make a rebuild without a refuse. The price is a forced recovery for any rebuild without a while b is down. It has not been built.

### Five copies

Two machines that are left must serve as soon as a third joins. Both could then be lost with the controllers' folders, and the other three served old values under `HEALTHY`.
This page held that only a later join could prevent that. But it takes a run Y that must serve, and no promise covers the loss of the controllers' folders and **two** disks.

**Fix.** After a rebuild, or on suspect folders, a census does without one machine at most, whatever the number of copies.

**Cost.** With five copies those losses now take `tallow recover`, which loses nothing if no node had joined. Release 0.3 went on by itself.

**Tests.** `rebuild_of_five_copies_knows_nothing_of_a_new_node`, and its like with restored controllers. `map_is_rebuilt_with_two_of_five_disks_lost` now expects the refusal, and the last write after a recovery.

Controllers that were rolled back unnoticed still forgot the node. So it now [waits for three machines](L7-controllers.md#second-reader).

## The node that set off the rebuild

**Found by** the scenarios of a forgotten recovery, in which the only holder is a node that no other map names.

| cause | fix |
| --- | --- |
| Its registration stopped the controllers, but the rebuild waited only for known nodes. If their offers came first, it was admitted as new, and its data dropped | The leader also waits for each node that has shown a map which it lacks |
| If it had a removed node's name, rebuilt controllers took it for that node, and asked for an empty folder | Not if they lack its map |

The leader keeps that list in memory, so an election between the registration and the offer reopens the race for a moment.

**Tests.** `TestRebuildWaitsForTheUnknownNodeThatSetItOff`, and the scenarios with `marks_show_a_recovery` in their names.

## A node that stopped as the cluster was created

**Found by** the search, at seed 202. A node saved the first map, and crashed before its log noted it. A rebuild took that log for an empty disk, so one more lost disk stopped the partition.
It now counts as whole while the map has the first set (`node_that_stopped_at_the_creation_is_whole_after_a_rebuild`).

## The links

**Cause.** A rebuild drops the earlier eras, and a history has no say on a stamp from before its first.

**Fix.** The rebuilt map notes the era that admitted each running process. A peer from before the first era must be current, and from that era. It costs nothing.

**Test.** `TestRebuiltMapAdmitsNoProcessOfAnOlderCopy`.
