# U7: costly writes kept a backup from catching up

Found by the review of c65b260. Two clients kept retrying an endless script. A backup that had been away for 15 s was still unready after 70 s, so a rolling restart could not go on. Steady large unions did the same.

**Cause.** A costly entry takes a backup as long as its primary. A primary paces itself only by its fastest quorum, so nothing left the other backup any time to gain.

**Fix** (`replica/rests.go`). While a replica that it hears is unready, a primary gives entries of over 0.1 ms a quarter of the time. One account covers all such partitions of a node.
Only the commands that have repeatedly been costly in that partition wait, outside the log, and other runs of their connection pass them. The cluster was healthy 19 s after the restart.

| option | why not |
| --- | --- |
| Remember the script's `OOM` | It needs a request ID, and does nothing for unions |
| Pace the primary by the slowest backup | One limping machine would slow a hot board without bound |
| Send a snapshot | A large partition is as far behind after its copy, and a backup acknowledges nothing during one |
| Hold all writes during a rest | One client's unions of a second would time out everybody's score updates |

**Cost.** While a replica is unready, even only to load a board, steady costly writes run at a quarter of their highest rate, and may be refused after their usual wait. At first [cheap blocks and scripts rested too](U29.md).

**Tests.** `TestCostlyWritesLeaveAnUnreadyReplicaTimeToCatchUp`, `TestCheapWritesOfTheSameConnectionGoOnDuringARest`, and on real processes, under a checked record, `TestBackupCatchesUpWhileAnEndlessScriptIsRetried`.

## A much slower backup

A fixed quarter left a backup that is over four times slower behind for good. The primary now times its laps: how long it takes to get to where the primary was (`replica/laps.go`).
Two laps give its slowness, and the rests are set to halve the next one. Watching the lag instead would overshoot, since that keeps growing until the backup reaches the entries from after a change.
A kind of write that has also [been brief](U42.md) keeps its quarter, so a hot board's updates never follow a limping backup.

**Cost and limit.** Writes that always take 10 ms or more run at half such a backup's speed until it is ready, but get at least a 128th of the time. Once it is ready they run freely, and may leave it behind again.

**Test.** `TestMuchSlowerBackupCatchesUpWithCostlyWrites`, in simulated time. It was not tried on real processes.
