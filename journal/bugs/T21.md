# T21: a long name made a restore log one element in each batch

**Found by** a tester.

**How it showed.** A list of 5,000 short elements under a name of 32 KiB took 21 s, and 349 MiB of writes on each node. The tester also saw `--match` drop a hash's field that had the name of the drafts' own marker.

**Cause.** Each batch repeats its key's name, and that counted towards a full batch. The last piece removes the marker, whoever wrote it.

**Fix.** The name does not count. The plan refuses a hash with such a field, before anything changes.

**Cost.** None.

**Tests.** `TestLongNameLeavesRoomForElements`, `TestChosenHashNeverLosesAFieldInSilence`.
