# A6: two disks that are rolled back unseen serve old values

Found by a tester. Open, since no fix exists.

## Why not

Take two runs. In both, a partition's third replica is down, and so are the controllers.

1. The other two acknowledge a write. They are killed, both disks are put back to just before it, and everything starts.
2. The write is never sent. The two are killed, and everything starts.

Every disk is the same in both, and no process has lived through. The second is an ordinary power failure, after which the partition must serve. So the first serves too.
Only the client knows better, and the next reader may be another.

We checked each premise for a way out.

| way out | why not |
| --- | --- |
| Wait for a third disk before each reply | With one replica down, the third is a controller's. Writes would stop with the controllers, and the same argument then holds for three disks |
| Refuse after every restart of two replicas | A power failure would need an operator, who knows no more than the cluster does |
| Keep a counter elsewhere on the machine | A machine's snapshot takes that back too |
| Notice that the folder was copied | A snapshot of the block device keeps inodes and times |

## The window

What can be known is how far each log had got when the controllers last heard of it. Nodes report that every 250 ms, and the leader judges a start by the latest report.
It recorded them every 2 s, and now does so every 500 ms, which matters only if the leader changes too. That is two small commands a second while anything is written.
So the rollback goes unseen only over the last 250 ms of writes, or 750 ms if the leader changes, or over all that was written while the controllers were down.

**Test.** `TestOpenBugBothHoldersOfAWriteAreRolledBackUnseen`.

**Checked** by a review, which found that the argument stands. A controller that runs without a majority could narrow the window by noting the marks that it hears. That was not built.
