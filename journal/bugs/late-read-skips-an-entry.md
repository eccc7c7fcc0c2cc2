# A late `XREAD` of `$` skipped entries whose IDs were not their dates

**Found by** a tester of the clients (a model), for generated IDs and for the adapters. For chosen IDs it was the open part of [N34](N34.md).

| how it showed | cause |
| --- | --- |
| In a failover, a reader missed an `XADD *` to a stream whose last ID was a minute ahead | Only chosen IDs were noted. A generated one that continues an ID which is ahead is not its own date either |
| A reader behind a cut link missed an entry with a chosen ID, if 66,000 others followed | The note had been overwritten, and its absence was taken for "no entry" |
| An adapter's reader missed an entry that came seconds after the call began | It dated the read from its first attempt, which could follow 5 s of asking a frozen node for its commands |

**Fix** (`data/stream/history.go`). Every entry whose ID's time is not that of its log entry is noted. A node also knows from when its notes are whole: for each partition since it opened or installed that, and for each of 4,096 groups of streams since the last note that it dropped. It refuses a read that is older, and the gateway, the Go client and the adapters pass that error on.
The adapters date a read from its call. If earlier commands of its pipeline, or the client's own writes to its slot, are still under way, they date it from when those have been answered.

**Cost.** A read that is older than its primary's start or snapshot now gets the error even if all its stream's IDs are dates, since nothing stored says so. That takes a delay that spans a restart or a whole move. Storing the date in the stream's pages would spare it, at the price of a new format.

**What remains.** If the note of an ID that was ahead has been lost, and the time passes that ID while a read is on its way, the read can return that earlier entry. It skips none.

**Tests.** `TestHistoryIsExactForAnyMixOfIDs`, `TestHistoryKnowsNoEndFromBeforeItsNotes`, `TestALateReadFromNowIsExactOrRefused`, and in the adapters `TestAReadFromNowBeginsWithItsCall` and `TestAReadFromNowThatComesTooLateFails`.
