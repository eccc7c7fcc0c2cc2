# A32: a run of `recover` that refused wiped the note of what had been shown

**Found by** a tester, against the fix of [A15](A15.md). A dry run showed no loss. The next run refused, since the whole copy hung. The third, after that node was stopped, forced from a laggard.

**Cause.** The note listed copies that must not fail, so a partition that had not been shown looked like one for which nothing had changed.

**Fix.** The note lists each loss that was printed. After any run that leaves partitions stuck, a write is given up only if the note has that loss, with the same copies to go on from.
Every controller gets the note, so a change of leader keeps it.

**Cost.** After a refusal, or a dry run whose outage then healed by itself, a loss takes one more run.

The note was at first only in memory: see [A40](A40.md).

**Test.** `TestRunThatShowsNoLossAcceptsNoneForTheNext`.
