# M29: a gateway that stopped after a pause refused or swapped its waiters

Found by the author of [M27](M27.md)'s fix, and traced by its tester.

**How it showed.** Ten workers waited in `BLPOP`. The gateway paused for 3 s, ten jobs came, and it got `SIGTERM` as it resumed. Workers got `CLUSTERDOWN ... context canceled` and left their jobs in the list, or the eighth got the first job.

**Cause.** The pause outlasted the lease on the users, and the stop ended at once each wait for its renewal.
The swap has a cause that was found by reading. A round that had returned just before the signal was told at once to time out, so it popped before the longer waiters were back.

**Fix.** A stopping gateway waits for its lease as long as for any request. No round is told to time out before it is 500 ms old.

**Cost.** A stop takes up to 500 ms longer if a wait has just begun, and 4 s longer if no node can be reached.

**Tests.** `TestStopAfterAPauseStillGivesAWaiterItsJob`, `TestWaitThatHasJustReturnedIsNotCutShortAtOnce`.
