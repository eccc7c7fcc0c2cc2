# T19: `restore --match` could not put back a full board

**Found by** a tester.

**How it showed.** A board that clients had filled until `OOM` was backed up and deleted. Restoring it into the same cluster ended in `OOM`.

**Cause.** The write that fills a board takes it past the limit. A restore's small pieces met the limit itself.

**Fix.** From level 5, `fillKey` has the limit plus what one call may add, which is the most that clients can reach.

**Cost.** None. Below level 5 the refusal stays.

**Tests.** `TestRestoredBoardMayBeAsLargeAsClientsMadeIt`. My first test restored 64 MB on real processes, and ran out of time on a crowded machine.
