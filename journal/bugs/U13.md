# U13: updates timed out after a mass expiry

Found by the review of c65b260. A million fields of a hash expired at once, and one client kept sending a block with `HGETALL` and a write. Each took 1.2 to 3.3 s, for all of 25 s, and a counter in that partition got 10 errors.

**Cause.** A reply that is stored must be built within the call, which passes every lapsed field. The sweep takes a step only between calls, so those calls kept their own cause alive.

**Fix** (`engine/lapsed.go`). While a hash has over 65,536 lapsed fields, a request that would walk it within its call waits outside the log, and others pass it. A script that declares the hash waits only once some call has made such a walk.
The counter then got no error, and the sweep ended after 8 s.
A check of this found that nothing waited until the sweep had ended a step, which such calls put off: three scripts in a row took 5, 14 and 13 s on a crowded machine. The wait now begins with the end of the first walk.

**Cost.** Such a request may be refused until the sweep is nearly done. The block got `TRYAGAIN` twice.

**The first call** (`values/hash_countahead.go`). The call that first opened the hash counted the expired fields, at 0.6 s a million, since the hash's size decides outcomes. `Prepare` now knows the time that an entry would get.
A request for a hash with over 65,536 expiring fields, of which one is overdue, waits outside the log while they are counted off the core. Settling takes that count if the header is unchanged, and scans the rest, so a backup that counts for itself finds the same.
A first block that would walk the hash then waits for the sweep too.

Only a scan tells a mass expiry from a steady trickle. So the count looks 65,536 fields further, and no request waits again before that time, unless as many earlier expiries are added.

| longest wait of another key as 600,000 fields expired, one run each | before | now |
| --- | --- | --- |
| Beside `HINCRBY` on the hash | 0.35 s | 0.08 s |
| Beside blocks with `HGETALL` and a write | 1.6 s | 0.6 s |

The cause of that 0.6 s was not found. The cost is one such scan, and one wait of the hash's requests, for every 65,536 fields that expire.

**Left.** The first script that walks such a hash holds its partition for that walk: `TestOpenBugFirstScriptAfterAMassExpiryWalksTheFields` is expected to fail. Making every script that declares the hash wait for the sweep would refuse harmless ones for seconds.
A call also counts for itself if it does not declare the hash, or names it after 256 other keys.
The row's other half, a hot board whose network is full, has not been worked on.

**Tests.** `TestFirstWriteAfterAMassExpiryDoesNotCountTheFields`, `TestCountAheadGivesWhatAReplicaFindsWithoutIt`, `TestFirstWalkAfterAMassExpiryWaitsForTheSweep`,
`TestWalkThatWouldHoldThePartitionAfterAMassExpiryWaitsForTheSweep` and `TestSecondWalkingScriptWaitsAlthoughTheSweepHasEndedNoStep`.
