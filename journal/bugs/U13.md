# U13: updates timed out after a mass expiry

Found by the review of c65b260. A million fields of a hash expired at once, and one client kept sending a block with `HGETALL` and a write. Each took 1.2 to 3.3 s, for all of 25 s, and a counter in that partition got 10 errors.

**Cause.** A reply that is stored must be built within the call, which passes every lapsed field. The sweep takes a step only between calls, so those calls kept their own cause alive.

**Fix** (`engine/lapsed.go`). While a hash has over 65,536 lapsed fields, a request that would walk it within its call waits outside the log, and others pass it. A script that declares the hash waits only once some call has made such a walk.
The counter then got no error, and the sweep ended after 8 s.
A check of this found that nothing waited until the sweep had ended a step, which such calls put off: three scripts in a row took 5, 14 and 13 s on a crowded machine. The wait now begins with the end of the first walk.

**Cost.** Such a request may be refused until the sweep is nearly done. The block got `TRYAGAIN` twice.

**Left.** The call that first opens the hash, if it comes before the sweep, counts the expired fields and makes its own walk: 0.6 s a million for the count, and 1.2 s with the walk in that run.
The hash's size in bytes decides outcomes, and only that count gives it. Counting ahead would need `Prepare` to know the time of an entry that is not yet logged. `TestOpenBugFirstWriteAfterAMassExpiryCountsTheFields` is expected to fail.
The row's other half, a hot board whose network is full, has not been worked on.

**Tests.** `TestWalkThatWouldHoldThePartitionAfterAMassExpiryWaitsForTheSweep` and `TestSecondWalkingScriptWaitsAlthoughTheSweepHasEndedNoStep`.
