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

## What remains

- A recovery is forced onto a new node while all machines but one are down. The controllers forget it, that machine loses its disk, and the nodes that were given up return first. Everybody present is then as after the loss of the controllers and one disk, which must serve.
  If that machine is only down, the partition waits for it, unless the controllers were rolled back unnoticed. `TestOpenBugRecoveryThatNobodyPresentSawIsForgotten` shows it.
  A replacement under an old name, or a dormant node, does as well as a new one. Where the controllers or that machine lose only their folders, their marks could keep a trace of the recovery. That is not built, and does nothing for the test's case.
- The count goes by the old map's machines and copies. It is wrong if a missing node has since moved to another machine, or five copies became three, and no node that is heard saw it. Controllers that notice their rollback allow for that ([L43](bugs/L43.md)).
  `TestOpenBugUnnoticedRollbackForgetsThatFiveCopiesBecameThree` and `TestOpenBugUnnoticedRollbackForgetsThatANodeChangedMachine` show the rest. With five copies, the two machines that know of a new node may both be missing too, which has no test.
- Controllers that are rolled back with their memory found no group, so they hold nothing (`TestOpenBugControllersRolledBackWithTheirMemoryLoseWrites`).
- A map below level 5 has the old rules.
