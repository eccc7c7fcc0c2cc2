# D91: a pipeline of `COPY`s of copies filled disks that had 2.4 GiB free

**Found by** a tester, against the fix of [D57](D57.md)'s regression. 900 times `COPY c<i> c<i+1>`, from a hash of 3.9 MB. None got `OOM`, and the nodes exited, again at each start.

| cause | fix |
| --- | --- |
| While 2 GiB were free, a result too small to stream fed no later forecast | Every result does. A call that rests on an unapplied one waits for the log, unless its forecast is under 1/32,768 of the room. So forecasts that are too high can't add up to a refusal |
| What one forecast missed was forgotten by the next, and nothing followed `LMOVE` | A promise carries how far off it may be, until the partition has none unapplied (`exec/engine/promises.go`) |
| Each partition could miss a sixteenth of the room | All together may miss half |
| A block did not follow small results, moved or inserted elements, or a copy that fails | It follows every key. A union is at most the block's keys and arguments, each counted once |

**Result.** The same pipeline stores what fits and gets `OOM`. No node exits.

**Cost.** On a loaded machine, 10,000 pipelined unions of two small sets into each other took 2.5 s, against 1.0. Repeated `ZUNIONSTORE total 2 total round` took 2.5 s, against 1.9.
A chain of larger results runs one for each commit, and the partition's other writes wait with it. So do stored results that need a survey ([D80](D80.md)).

**Rejected.** Making every such call wait, however small. That ran 600 a second, and a fifth of the calls of 32 pipelining clients timed out.

**A regression,** found by a tester: a moved element counted as its whole list, so blocks that took a job from a long queue and copied it got `OOM` with 19 GiB free. With 2 GiB of room it now counts as an average one, which is one more guess of [D81](D81.md) (`TestCopiesOfAMovedElementAreNotRefusedByARoomyDisk`).

**Left open in 0.2,** and caused by this fix. Members that sets share are counted each time, so 730 chained unions of 10 KB are forecast as 5 GB. No cure was tried. The fix stays, since the old bug ended every replica.

**Closed** by [a grant in the log](../disk-grants.md), which replaced the forecasts and their tests.

**Tests.** `TestSmallResultsAreNotRefusedByARoomyDisk`, `TestPipelineStoresWhatFitsAndNoMore`.
