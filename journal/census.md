# Doubting every founding

## The problem

Controllers held partitions only if their folders showed cause ([F6](bugs/F6.md)). Machines that are rolled back whole show none, and lost writes (L7's second row).
Where the hold did apply, it wanted the primary's own disk, and so stopped a partition for one lost node ([U8](bugs/U8.md)). A rebuild held nothing, and trusted a map up to 2 s old (L7's fifth row, [L18](bugs/L18.md)).

## Options

| option | verdict |
| --- | --- |
| Hold at every founding, with the old witnesses | A primary that dies while the controllers are down needs an operator. One node's loss must not stop a partition |
| Sync each map before acting on it | Not built. A hung disk would keep a primary from learning that it is deposed ([D28](bugs/D28.md)), and it does nothing where only the lost disks saw the change |
| Hold at every founding and rebuild, and count machines | Chosen |

F6 argued that a rollback with the primary dead looks just like a power cut with the primary dead. It overlooked the nodes outside the partition. A write needs two machines, so the rollback hides one only if **two** are missing or have lost their folders.
With all but one heard, a holder of any write is among them. It has either seen a later map, or is a replica in the old one. Four things had to be added to make that true:

- **A replica can join the set without seeing a map.** So the inquest asks every replica, and no floor is below the highest answer.
- **The missing node can have been a candidate**, with a marker in its log that would outrank later writes. So the inquest leaps over epochs ([L6](bugs/L6.md)), even where the primary is well and only its backup is missing.
- **A holder can be unknown to everybody present.** So a new node counts only once two machines know of it ([L8](bugs/L8.md)).
- **A forced recovery passes the primary and its backup.** They must be stopped for it ([L17](bugs/L17.md)), so they suffice only while one of them still runs.

## Wrong guesses

| guess | found by |
| --- | --- |
| The inquest's highest answer can stand for good. It may be an uncommitted tail whose disk is then lost | Stalls in the first 3,000 seeds |
| A removed node stays unheard. One that left after it had answered the roll call held partitions for ever | The same search |
| The census can live in the controllers' state. When that was lost a second time, emptied nodes passed for whole, so the map now names them | 1 of 8,000 seeds with lost controllers and disks |

## Cost

Nothing on the data path. Each founding takes one more commit, and a failover that needs an inquest takes one more round of answers. The first inquest makes a partition's epoch a number of nine digits.

The price is availability. If the controllers all restart while two machines are down or emptied, the partitions that lack a witness wait for one of the two, or for `tallow recover`. A node that died long ago does not count ([U28](bugs/U28.md)). They used to fail over if only one of the two was their own.

## A forgotten recovery

A recovery can go on with one old node and a new one. If that node's folder and the controllers' were then lost, the nodes that had been given up served again.

Nodes and controllers now note the sum of the partitions' generations beside their marks. If one shows more than the map has, the census does without no machine.
The note follows the map again once the census is over, so a recovery that was undone on purpose holds nothing later. That of a drill can hold a cluster that [takes its paths](bugs/U44.md).

To note the map's stamp, and stop the controllers for it, was rejected: a stale note would stop a sound cluster.

## A change of machine

A census counts nodes that share a machine as one, and they may have parted since. Such nodes now join no set together until over a quorum of machines have saved the map that parts them.
[L43](bugs/L43.md) gave this up because no node is left to introduce the others when all move. But a node that moves can vouch for its former machine, and one that shared none needs nothing.

Members of one set that pass through the same machine would then wait for a third, which may be dead. So they are exempt, and a census counts each node of such a machine by itself.

**Cost.** With one machine left, to move one of its nodes elsewhere revives no partition without `tallow recover`. Each node syncs its map when another changes machine.

## Controllers that are rolled back with their memory

They found no group, but they have missed some time. A leader that has missed 5 s holds every partition, and leaps over the versions that it may have issued before.

| sign | verdict |
| --- | --- |
| Every node that is heard has been out of touch | Not built. It needs no clock of the controllers', but a slow election or a restart of all nodes would hold partitions too |
| A node's wall clock is ahead | Not built. One wrong clock would do so at every election |
| The controller's wall clock has jumped | Chosen. It works for a follower too, once the clock has been set |
| The cluster's time at a node has jumped past the leader's | Chosen. It needs no clock to be set, but only the same leader can tell |

**Cost.** A leader that was only frozen, or whose clock stepped forward, pays as for a founding, but [keeps its timers](bugs/U38.md). Map versions then have nine digits.

## What remains

This has the inputs of a run that must serve, as in [L8](bugs/L8.md#why-the-new-node-cant-revive-the-partition-open).

| case | it looks just like | test |
| --- | --- | --- |
| A recovery is forced onto a new, replaced or dormant node while all machines but one are down. The controllers lose it with their marks. That machine does too, or is down while their rollback goes unnoticed. The nodes that were given up return first | A power cut that costs one machine | `TestLimitRecoveryThatNobodyPresentSawIsForgotten` |

Two machines of five used to go on by `tallow copies 3`, or with a new node, and were forgotten in the same way. That now [takes a recovery](bugs/L7-controllers.md#second-reader) too.

A rollback with memory is still missed if it undoes under 5 s. [L7](bugs/L7-controllers.md) has the proofs for all three, and the one case that could be noticed in time and is not.

A map below level 5 has the old rules.
