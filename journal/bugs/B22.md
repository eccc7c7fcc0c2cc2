# Legal reads were refused for their size

Found by a tester.

**How it showed.** The last 150 elements of a list, of 1 MiB each behind 100,000 short ones, got `ERR the reply would exceed`. So did every `HSCAN` of 200 fields of 1 MiB, whatever its `COUNT`.

**Cause.** Whether a range was streamed went by the collection's average element. A scan of up to 256 elements was always one page.

**Fix.** A range is built until it passes 256 KiB, and is then dropped for a view. Every replica builds it that far, so it is charged its true size.
The same guess let a block of short `LRANGE`s hold 256 KiB each for a charge of 160 bytes, and a view of a sorted set copy 512 members of any length in one step. Both are bounded now.
What a streamed reply holds behind its first piece counts in the buffers for clients.
A page of any scan ends at 1 MiB. Entries of release 0.1 keep their pages, since a request ID may have stored them.

**Cost.** Up to 256 KiB is built in vain for an uneven range, and backups build the short ranges of a block that writes.

**Tests.** `TestRangeOfAnUnevenCollectionIsStreamedByItsOwnSize`, `TestShortRangesOfABlockAreChargedWhatTheyHold`, `TestScansPageThroughLargeElements`.
