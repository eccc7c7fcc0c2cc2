# D54: a `COPY` that no longer fits keeps deleting from freeing space

**Found by** a review of [D35](D35.md). It is open.

**Shown** on three disks of 1,200 MiB with a hash of 250 MiB. Another program took most of one disk 30 ms after the `COPY` was sent. The copy took the rest, and every write that adds data got `OOM`.
Deleting both keys freed nothing on that node. Other keys could be read, and no write was lost.

**Cause.** A committed entry can't be refused, so its job waits for space. Later changes to the partitions that share its layers must reach the disk after it, deletions too.

| option | why it was not built |
| --- | --- |
| Cancel the job when its result is deleted | Every layer from the copy to the deletion would have to reach the disk as one, or a crash leaves half a copy. It helps only if that one key is deleted |
| Let the replica give up the partition, and be refilled | Disks of one size fill together, and the last copies must never go |
| Allocate the space when the job starts | The size is known only before compression. A program that keeps writing takes each piece as the job frees it for a table |
| Exit, as for a log that finds no space | The entry replays at each start, and reads would stop too |

**Test.** `TestOpenBugDeletingFreesNoSpaceBehindACopyThatNoLongerFits`, which also checks that all goes on once the other program's space is freed.
