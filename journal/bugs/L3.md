# L3: KEYS misses keys of an acknowledged block

**Found by** the review of c65b260, which also saw that `f50d102c` had taken this check out of `locktest` (V3).

**How it showed.** After the pivot's primary had paused for 1.5 s, `EXEC` succeeded, and `KEYS` on the same connection lacked some of the block's keys.

**Cause.** A block is acknowledged before its other slots have finished. A scan waited only for locks under a second old, and took older ones for stuck. It also passed a lock that was dated after the scan's arrival, as under a new primary with a slower clock.

**Fix.** A scan notes the locks that it finds on arrival, and waits until those that write are gone. No clock is involved, and later locks can't starve it.

**Cost.** While a pivot has no primary, scans of the partitions that hold its locks wait, and then fail as reads of those keys do.

**Tests.** `TestScanShowsACommittedBlock` in `internal/testing/locktest` has the old check again, and one with an old lock. `TestCallsOnAllKeysWaitForTheLocksThatTheyFind` in `internal/proto/twophase` had asserted the wrong rule, and now asserts this one.
