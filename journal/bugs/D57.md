# D57: a pipeline of small `COPY`s ended all three replicas for good

**Found by** a tester. 500 copies of a hash of 3 MB, with 167 MiB free. The nodes exited, and again at each start.

| cause | fix |
| --- | --- |
| Only streamed results were promised room, so over 100 smaller ones were committed before any showed | Every stored result is promised its room, `SORT ... STORE` too (`exec/engine/promises.go`) |
| A forecast can't see what unapplied writes add to its keys | Such a call waits until the log has been applied, if the worst case would take over a sixteenth of the room. A block counts what its own commands add |
| Applied changes did not count until Pebble had them and the disk had been measured | A layer counts from the moment that it is cut |
| A flush that met `ENOSPC` left half-written files, and a start wrote its inventory before Pebble deleted them | A start deletes the files that a sound manifest does not name, before the store writes anything |

**Result.** The same pipeline stores 39 copies and gets `OOM` for the rest, with 54 MiB free.

**Cost.** On a tight disk, a partition runs such calls one at a time, and its other writes wait a round trip for each. For about a second a result counts twice, so `OOM` may come that much early.

**A regression,** found by a tester: on empty disks of 20 GiB, the 34th of some unions of two sets of 30 got `OOM`. Each forecast took the last for the key's size, even once that had been applied.
A promised size now counts only until then, and small results feed no forecast while 2 GiB are free. `ZRANGESTORE` is forecast by its range. With less free, a deep pipeline of such unions can still be refused early.

**Rejected.** Charging each call its worst case would refuse a pipeline of tiny copies.

**Later.** [D79](D79.md) and [D80](D80.md) closed two gaps in this. Since [D91](D91.md), small results feed forecasts again.

**Replaced** by [a grant in the log](../disk-grants.md).

**Tests.** `TestPipelineStoresWhatFitsAndNoMore`, `TestWriteRunsOnlyIfWhatItStoresFits`, `TestStoreOpensOnADiskThatItsHalfWrittenFilesHaveFilled`.
