# A6: two disks that were rolled back unseen served old values

Found by a tester. With a partition's third replica and the controllers down, the other two acknowledged a write. Both folders were put back to just before it, and everything started. The old value was served, and `status` said `HEALTHY`.

## The wrong argument

This page used to say that no fix exists, since every disk is then as after a power cut with the write never sent. It dismissed a counter elsewhere on the machine, "because a machine's snapshot takes that back too".
That holds only if the whole machine is put back. The usual accident is to put back a folder or a data volume. A review pointed this out, and the old test, which did only that, had shown it all along.

## The fix

After each sync, and before anything is acknowledged, a node stores its log's mark in a mapped file outside the folder (`sys/marks`). That is one atomic store for each sync.
A folder that starts behind its mark takes a new disk ID. A controller does the same with its term and index, and a folder that is behind counts as suspect at a founding ([F6](F6.md)).
A mark is never ahead of an intact log, so losing one does no harm, and no restart waits for it.

| choice | rejected | why |
| --- | --- | --- |
| A new disk ID | Registering with a log of length 0 | That is forgotten at the next start, and a map rebuilt from the nodes has no length to compare it with. The ID is in the folder, and release 0.2's controllers understand it |
| `/dev/shm` | `/run`, `$XDG_RUNTIME_DIR` | One needs root, and the other ends with the login. Containers have neither, and a read-only one still has `/dev/shm` |
| A copy in `/var/tmp` every 250 ms, and at a stop | Memory alone | A cloud volume is usually swapped with the machine stopped, and `docker restart` empties `/dev/shm` |
| | Mapping the copy on disk alone | After each write-back the next store faults into the file system, and may wait for its journal with the core stopped |
| Named by the folder's path and the disk ID | By the ID alone | A second cluster from copies of all folders would find the first one's marks, and refuse. |
| The mark at the folder's last path counts too, if it is given the same controllers | Leaving a copy at another path to [A49](A49.md)'s rule | That passes it once the original's process has ended. A tester started two old copies beside their originals' places, and the old value was served under `HEALTHY` |
| The 1,024 last used are kept | Deleting those whose folder is gone | A folder is gone just while it is being swapped |

The price: putting back all the folders on purpose now takes `tallow recover --accept-data-loss`. It does lose acknowledged writes, and nothing tells it from the accident.

## What remains

Two machines of a partition must each lose the write and the mark. Either the machine is put back whole, or its folder goes to a new machine or container, or it loses power
before the copy of the mark is written back (30 s by Linux's default), or a container is killed within 250 ms of the write. Every disk and every memory is then as if the write had never been sent, and that run must serve.
The controllers still notice if they had heard of the write: nodes report their marks every 250 ms, and the leader records them every 500 ms.

A mark is only a length. If all the folders, the controllers' too, are copied, run as a cluster of their own, and then put in the originals' place, their logs may be the longer, and that history is served.
Telling it from a volume that has been to another machine and back needs a list of past runs in each folder, and a sync at each start. That was [built later](L5.md#second-reader).

| way out | why not |
| --- | --- |
| Wait for a third disk before each reply | With one replica down, the third is a controller's. Writes would stop with the controllers, and the argument then holds for three disks |
| Sync the copy before each reply | A second sync on the write path, and a whole machine's snapshot still takes it back |
| Refuse after every restart of two replicas | A power cut would need an operator, who knows no more than the cluster does |
| Clients carry their highest position | The next reader may be another |

**A second reader** found the argument sound, but the condition too kind: one machine that loses the write and the mark is enough if the write's other holder is empty or known to be old, as the fault model says. Copies at other paths had been overlooked, and are now caught.

**Tests.** `faults.TestBothHoldersOfAWriteAreRolledBack`, `TestEveryFolderIsRolledBack`; the simulator's `markScenarios`, and its fault "old folder beside its mark", which hits any number of disks.
