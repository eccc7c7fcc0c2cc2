# U30: restores and bulk loads crawled when commits were slow

Found by CI at a load average of 400. `TestRestoreWaitsForTheControllers` and `TestPartitionRefusesWhenItsOnlyWholeCopyDies` ran out of time, each at six or seven entries a second.
The restore's "2 KiB" a report were compressed bytes, of a list of 16 MB.

**Cause.** A primary logged only 10 ms of work ahead, however long a commit took. On a starved host an entry seems to take that long, so each commit brought two entries.
Nodes that were stopped for 40 ms after each 2 ms showed it: an entry counted as 9 ms. No replica was unready, so [rests](U7.md) had no part in it.

**Fix** (`replica/pace.go`). While a primary has nothing to apply, its window grows with the time that its oldest write has waited, up to 200 ms of work.
On those nodes a load of 250,000 members took 22 s instead of 51, one after the other. Side by side, on a more crowded machine, it took 48 s instead of 61.

**Cost.** When commits stall, more costly writes are in the log, where they can no longer be refused.

**Left.** The rest is mostly lack of CPU: in the slower run the primary had entries to apply at 57% of its ticks. A host that is starved enough still fails those tests.

**Test.** `TestWindowCoversASlowCommitUpToABound`.
