# B34: a reader that hung up during a large `COPY` made the copy look empty

**Found by** a tester, with no fault. 995 of 1,000 `HGET`s of an acknowledged copy gave nil, and `HINCRBY` then gave 1 for 1,001 on the primary alone.

**Cause.** Every read of Pebble waits for the job that writes its generation, but the filling of a [mirror](../mirrors.md) did not. It relied on an earlier scan having waited.
A read that was cancelled in that wait had already earned the mirror, so the next one filled it from the job's first batch, and took it for complete.

**Fix.** Filling waits too. The other readers of Pebble were checked: gathering, filters, rank indexes, trees and single records all wait, in `Needs.Written` or by themselves.

**Test.** `TestScanCacheIsNotFilledFromACopyThatIsStillBeingWritten`.
