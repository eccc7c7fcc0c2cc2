# D60: one `COPY` of a trimmed list filled every disk for good

**Found by** a tester. A list of 410 MB was recorded as 10 MB, so its copy was admitted with 328 MiB free. Deleting both keys freed nothing.

| cause | fix |
| --- | --- |
| `LTRIM` took off the size of as many average elements | It measures what it removes or keeps. Beyond 16,384 elements or 8 MiB it samples both, and goes by the larger list (`values/list_trim.go`) |
| A waiting job's snapshot kept everything that was deleted, in any partition | A job that waits gives up its snapshot. Its partition's later changes reach Pebble only after it anyway |
| The job took the space that compactions need to free anything | A waiting job or a failed compaction gives up the ballast, and the job leaves that space alone |
| The deletion of its result waited behind it | The job is then given up, and the layers up to the deletion reach Pebble as one batch (`records/giveup.go`) |

**Guessed wrong.** The test still hung after all that. A job waited to start for as long as a compaction was under way, and that one failed for want of room again and again.

**Cost.** `LTRIM` reads the elements that it removes, so trimming a capped list whose end is cold costs a disk read. It was not measured. Lists that older builds trimmed keep their wrong size until a trim measures what it keeps.

**Left.** [D54](D54.md). And a tester found that a sample can miss a few long elements: 366 MB was recorded as tiny, and one `LREM` then stopped its partition (`TestOpenBugLongTrimCanRecordAListAsTooSmall`).

**Tests.** `TestCopyOfATrimmedListNeedsRoomForItsTrueSize`, `TestDeletingACopyThatDoesNotFitEndsItsWait`, `TestDeletingOtherKeysMakesRoomForAJobThatWaits`, `TestSnapshotFromBeforeItsDeletionHasTheWholeOfACopyThatWaited`.
