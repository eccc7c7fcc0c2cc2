# D60: one `COPY` of a trimmed list filled every disk for good

**Found by** a tester. A list of 410 MB was recorded as 10 MB, so its copy was admitted with 328 MiB free. Deleting both keys freed nothing.

| cause | fix |
| --- | --- |
| `LTRIM` took off the size of as many average elements | It measures what it removes or keeps, exactly, and pauses meanwhile (`values/list_trim.go`). No other command estimates a recorded size |
| A waiting job's snapshot kept everything that was deleted, in any partition | A job that waits gives up its snapshot. Its partition's later changes reach Pebble only after it anyway |
| The job took the space that compactions need to free anything | A waiting job or a failed compaction gives up the ballast, and the job leaves that space alone |
| The deletion of its result waited behind it | The job is then given up, and the layers up to the deletion reach Pebble as one batch (`records/giveup.go`) |

**Guessed wrong.** The test still hung after all that. A job waited to start for as long as a compaction was under way, and that one failed for want of room again and again.

**Sampling failed.** The first fix sampled a trim of over 16,384 elements or 8 MiB. A tester's list had one long element in 1,000: 366 MB was recorded as tiny, and one `LREM` then stopped its partition.
A review also found that each sample was a wait for the disk, 500 in one trim, and that the test against such waits had been changed to a short trim. A trim now has its own hint, which loads what it reads first, and the long trim is back in `TestLoadBringsInOnlyWhatIsHinted`.

**Rejected.** An upper bound in place of reading: a capped list's size would grow for ever. Always reading the side with fewer elements: a block could then read a few huge ones again and again, so the two sides take turns.

**Cost.** `LTRIM` no longer takes constant time, and keeps its partition while it reads. On a busy machine, halving 4 million short elements took 0.4 s, and halving 400 MiB of long ones 1.4 s.
So a trim that both removes and keeps gigabytes can outlast a request's 4 s, and end as `UNKNOWN` though it takes effect. No outcome or format changes, since no entry's outcome depends on a list's recorded size.

**Lists that an older build trimmed.** Their headers don't say that the size is a guess, so it is measured where it matters. A copy already did that. From feature level 4 so does a change deep enough to cause a rewrite:
it records the true size, and is charged a whole rewrite (`values/list_meter.go`). A change near an end moves its neighbours in memory, rather than rewrite a list whose header is full.
In a partition that has run release 0.1, each call with a deep change therefore reads the whole list once.

| option | why not |
| --- | --- |
| Read every list at a start | Minutes for a large store |
| A mark in the header | The primary admits a change before any replica has measured, so the mark would have to be the same everywhere, and travel in snapshots and backups |

The wrong size still shows in statistics until then. A block whose many shallow changes outgrow the memory for moves at once can still cause one rewrite that nobody has measured, which then waits as in [D54](D54.md).

**Tests.** `TestEditThatMayRewriteAListWithAWrongSizeMendsItAndIsChargedForIt`, `TestEditsNearAnEndNeverRewriteAListWithAWrongSize`, `TestTrimLeavesTheExactSize`, `TestSizeOfACappedListDoesNotDrift`, `TestLongTrimKeepsTheSizeOfOneLongElement`, `TestTrimOfAColdListWaitsForNoRecord`, `TestLongTrimLetsOtherPartitionsGoOn`,
`TestCopyOfATrimmedListNeedsRoomForItsTrueSize`, `TestDeletingACopyThatDoesNotFitEndsItsWait`, `TestDeletingOtherKeysMakesRoomForAJobThatWaits`, `TestSnapshotFromBeforeItsDeletionHasTheWholeOfACopyThatWaited`.
