# D37: a node that replayed some `COPY`s filled its disk for good

**Found by** a tester. A node missed ten `COPY ... REPLACE` of 100 MiB. Catching up took all of its 800 MiB, and the whole cluster then refused writes.

**Cause.** Admission paces the primary, but a replica that is behind applies entries back to back. Four things then kept what each copy replaced on the disk:

| what kept it | fix |
| --- | --- |
| The deletion waited for later copies, as in [D40](D40.md), and a flush that anybody awaited waited for them too | A copy holds back only what follows it, and a flush leaves a held stripe to the next |
| Each waiting copy had already opened its source, which pins all that Pebble has | If room is short, a source is opened only after the last result's entry has reached Pebble |
| A copy that waited for room kept its scan open, which pins the tables that compactions replace | While room is short it starts its scan anew after each MiB, and waits between two |
| Nothing asked for a compaction, since the size of the data stayed the same | The end of a job counts as a reason while the disk is short |

A job that may not fit also lets earlier ones end first, and waits for as long as space keeps coming free.

**Guessed wrong.** The first row alone seemed enough. The tester's script then still filled its disk, which showed the second, and the test hung in 3 runs of 20, which showed the third.

**Cost.** With less room than eight times the last result, a partition's copies run one at a time.

**Test.** `TestCopiesThatReplaceEachOtherNeedRoomForOneAtATime`.
