# D35: `RENAME` and then `COPY` filled every disk for good

**Found by** a tester. Sent as a block or a pipeline, the two passed the check for room. The copy took all three disks to their last 5 MiB, and every write then got `OOM`, under HEALTHY.

**Cause.** The forecast took a key that an unapplied `RENAME` would make for empty. Its notes of results on their way also lapsed together each second, applied or not.

**Fix.** A rename of a large key is noted like a result, and each note lasts until its entry has been applied. [D37](D37.md) has why deleting did not help.

**Left.** [D54](D54.md).

**Replaced** by [a grant in the log](../disk-grants.md).

**Tests.** `TestPipelineStoresWhatFitsAndNoMore`, `TestWriteRunsOnlyIfWhatItStoresFits`, `TestStreamedResultsNeedRoomOnEveryDisk`.
