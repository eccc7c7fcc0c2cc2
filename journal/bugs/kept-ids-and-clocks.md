# A step of the clocks forgot kept IDs

**Found by** a tester that followed up other testers' leads (a model).

**How it showed.** The clocks went two days ahead and came back, or a purchase ran while they were two days behind. Its retry, seconds later and with a `KEEP` of a day, ran again. A key with the same life was untouched.

**Cause.** Kept IDs aged by Unix time. Keys age on the partition's own line, which no measured step moves.

**Fix.** From level 7 the table of IDs has a shift, which takes up whatever the keys' line leaves out. Stored times include it, and backups don't.
Moving the records to the keys' own line was the other choice. That line may be far from Unix time already, and the records of release 0.5 would have been misread by as much. The shift starts at zero.

**Cost.** A few bytes in each partition, after a step.

**Tests.** `TestKeptIDsAgeByNoStepOfTheClocks` and `TestRetriesAfterAllButTheRequestHasChanged`.
