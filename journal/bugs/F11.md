# F11: gaps in the tests

Found by a review. All four are closed.

| gap | now |
| --- | --- |
| No `-race` run | A test built with `-race` builds its servers so too, and any process's report fails it. CI runs the random faults that way. All of `faults`, `movetest`, `node`, `front` and `client` were run once, with no race in the product |
| The power-loss test is skipped | CI runs four rounds and the season's end, alone. Where it cannot mount an image, it prints that it skipped them. Twenty seeds passed |
| The comparison with Valkey lost its low-disk fault | It is back, and every run also kills all processes on low disks. It found [D41](D41.md) at once. Seed 70102 passes 35 rounds, with 18 writes in doubt |
| No random faults during a backup or restore | `TestBackupAndRestoreUnderRandomFaults`. Twenty seeds passed |

**A write in doubt.** The twin reads the whole group of keys from the cluster. It then replays the pipeline on Valkey with none, one, two... of the doubtful writes, until every reply and value matches.
A refusal is excused only in a pipeline that met a low disk. `TestTwinExplainsOnlyDoubtsThatRanInOrder` shows it writes that ran twice, out of order, or though refused. The twins are still spared the gateway's restart.

**Faults of the tests themselves**

- The record's go-redis clients shared one slice of seeds, and go-redis appends to it. That was the only race.
- After a power cut the remounted disk sometimes gave `EIO`. The file system that was shut down had outlived its unmount, most likely in another program's mount namespace. A copy of the image is now mounted: 6 failures in 6 runs before, and none in 20 after.

**Left.** Under `-race` on a swamped machine, `TestSortedSetsThatDoNotFitTogetherTakeTurns` got `TRYAGAIN` for a read that outlasted its hold. It now asks again, and [other tests](H.md) catch a read that is never woken.
