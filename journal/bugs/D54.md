# D54: a `COPY` that no longer fits keeps deleting from freeing space

**Found by** a review of [D35](D35.md). [D60](D60.md) has narrowed it, and the rest is open.

**Shown** on three disks of 1,200 MiB with a hash of 250 MiB. Another program took most of one disk 30 ms after the `COPY` was sent. The copy took the rest, and every write that adds data got `OOM`.
Other keys could be read, and no write was lost.

**Cause.** A committed entry can't be refused, so its job waits for space. Later changes to the partitions that share its layers must reach the disk after it, deletions too.

**Left.** The wait ends when a copy's destination is deleted, or enough in the partitions that don't share its layers. It does not when only its source is deleted, or while a snapshot of those partitions waits for it.
A job that its command waits for, as for `ZUNIONSTORE`, keeps its partition, so only other partitions' keys can be deleted.

With 14 MiB left and a source of 12 MiB in level 0, deleting both keys ended the copy, but in about one run in 25 the source's space was not free a minute later.
A dump showed the deletion flushed, and a compaction that was still writing the source's records into the last of the disk. Why is not known. It was not seen on real processes.

| option | why it was not built |
| --- | --- |
| Let the replica give up the partition, and be refilled | Disks of one size fill together, and the last copies must never go |
| Allocate the space when the job starts | The size is known only before compression. A program that keeps writing takes each piece as the job frees it for a table |
| Exit, as for a log that finds no space | The entry replays at each start, and reads would stop too |
| Have the job delete its source as it copies, once that key is deleted | A crash replays the `COPY` from half a source |
| Give the destination the deleted source's records, as `RENAME` does | Either key may have changed since the copy, and the held layers name both generations. They would all have to be rewritten while transactions read them |

None of this shows that no fix exists. A tester named two more, which were checked against the code, but not built.

| option | what stands in its way |
| --- | --- |
| A promise, as below, allocates the job's table files, at the size before compression | Each table would have to give back its unused end, and Pebble's files can't be truncated. A job also writes through the memtable, for records that are out of order or huge (`records/sink.go`). It leaves copy-on-write file systems, results that make no claim, and replicas that were silent or are catching up, as in the test below |
| A replica that is short alone gives up the partition, under the rule of [L49](L49.md) | That rule is safe only for a node that the map calls down, so that two never count on each other. A running one needs the controllers' leave, which is a new protocol. The refill would not fit either, so the partition would stay a copy short. It does nothing when the disks fill together |

**Test.** `TestOpenBugDeletingFreesNoSpaceBehindACopyThatNoLongerFits`, which also checks that all goes on once the other program's space is freed.

## Copies at once

**Found by** the review of c65b260, and fixed. Three primaries each copied 140 MB at once, on disks with 254 MiB free. All ran, and left 5 MiB.

**Cause.** Each primary raised its grant from the same reports of free space. A grant reserved nothing on the other nodes.

**Fix.** From level 5, a write that has exceeded its grant claims the space from every replica before it is logged again (`repl/replica/claims.go`). A node promises its space only once,
and keeps the promise until it has applied the entry. The raise is no more than was promised. Of the same three blocks one now ran, two got `OOM`, and 116 MiB stayed free.

| option | why not |
| --- | --- |
| Preallocate the result's files | It needs the same round of messages, and copy-on-write file systems ignore it |
| Give each primary a fixed share of a disk | With a dozen peers, no result could take over a twelfth of the free space |
| Put the raises into the reports of free space | Rivals decide before each other's reports arrive |

**Cost.** One more round trip for a write that has exceeded its grant, and up to 1 s if a backup is silent but not yet suspected. Score updates draw nothing, so they never claim.
Standing grants, and raises for forecasts of up to a sixteenth of the free space on each primary, are still made without a claim.

**Tests.** `TestLargeWriteRunsOnlyOnceItsBackupHasPromisedTheSpace`, `TestNodePromisesItsSpaceOnlyOnce`, `TestSilentBackupHoldsUpNoClaim` and `TestRaiseKeepsToWhatTheReplicasHavePromised`.
