# F6: old folders on most controllers can lose history

Found by a review, and again by the simulator. [F6-log.md](F6-log.md) has the part about the log.

A3 made controllers on old folders stop at the first word from a node that has seen a later map. That left this: backups b and c are cut off while their primary a moves the partition on to d and takes writes.
Then a and d die, the controllers forget the move, and b and c are heard again. They failed over, and the writes were lost. No folder had to be rolled back: one controller that was down, and two empty ones, did it.

## The fix

We had said that this looks exactly like the loss of one primary. That is so for the nodes, but the controllers' folders often show more. At a founding each folder counts as accounted for unless it is empty, absent,
a copy (its lock file has another time of birth), on other hardware, or filled by a group that was itself in doubt. If the rest could have been a majority, every partition is held until its witnesses have been heard (R15).

**Who must be heard.** An active partition changes in three ways, and in each somebody has seen a later map before a write depends on it.

| change | who has seen it |
| --- | --- |
| The primary changes the set | The primary |
| A failover on the primary's answer, or on all answers | The primary |
| A failover on the backups' answers | Every backup |

So the primary and any one backup suffice. A partition that was already failing over may have had its answers, and can have gone on under any replica, so it needs them all.
A witness counts only on a folder that holds its incarnation, and only once it has taken a map of the new era: a node checks such a map against its own, while an older report may have been delayed.

| option | verdict |
| --- | --- |
| Hold after every founding | A primary that dies while the controllers are down would need an operator. `TestAllControllersDieAndRestart` forbids it |
| Treat such a founding as lost history, and rebuild | About 20 lines, but one missing node would stop all failovers, and one good folder would cure nothing ([A3](A3.md)) |
| Hold each partition until its witnesses are heard | Chosen |
| Also release it once all nodes are heard, though the primary's disk is empty | Not built. It is wrong where a replica outside the set was admitted unseen, or a candidate was activated, and it serves only a double fault |
| Let the operator lift the hold, with no new generation | Not built. If the map was old, an epoch would get two leaders and versions would repeat. A held partition is forced like any other |
| Know a copy by the lock file's inode or change time | ext4 gives a freed inode out again at once, and `chown -R`, which Kubernetes runs at a mount, sets the change time |

**Cost.** Nothing at an ordinary founding. At a doubted one, a commit before the first failover. If a primary is then missing for good or has an empty disk, its partitions need `tallow recover`, which `status` says.
The hold changes what a command does, so it starts at level 4. A folder from before the upgrade needs none: every node has restarted since, and so is a witness.

## What remained

[Doubting every founding](../census.md) has since closed most of this, and refutes the first argument.

Most controllers' disks are put back whole, block for block, on their own hardware, and the machines reboot. One such disk does the same beside an empty one and one that was down. Every folder and every file outside it is then as it would be after a power cut at the time of the snapshot, and the loss of one folder at most.
With the story above, every running process is in a state that the loss of one primary during that power cut also gives, and that must fail over. The same holds for copies on a file system that keeps no times of birth.
It is outside the [fault model](../../docs/guarantees.md#fault-model).

**A second reader** found that sound, and the table of witnesses short of one change: `tallow recover`, which neither the primary nor a backup need see. They must have been stopped for it, so their failover usually waits for the survivor, who knows.
It does not if the survivor is empty, or was outside the set. On real processes, with the survivor empty and its new backup down, the old value was served and a new write lost. The fault model now says so.
Making every replica a witness once those two have both restarted would close it. That was not built: after a doubted start, any node that is down or empty would then hold all its partitions, and not only those that it led.

**Tests.** `TestControllersOnMostlyEmptyFoldersWaitForThePrimary` on real processes. The simulator has `doubtScenarios`, six broken forms of R15, and random faults that restore or empty the controllers' folders at any moment.
