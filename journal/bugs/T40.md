# T40: a followed import gave renewed keys their old expiry

**Found by** a tester, with Redis 8.8 as the source and no fault. Twenty sessions that had 3 s left were renewed for a day by `MSETEX ... EXAT`. The import compared every key and exited 0, and all twenty were gone from Tallow.

**Cause.** The importer notes each expiry, holds it off, and writes it back after the last comparison. It took every source to send expiries as `PXAT`, as Valkey does. Redis 8.8 passes this one on as it came, so the key's earlier expiry stayed noted.

**Fix.** `EXAT` is converted. And nothing now rests on what a source rewrites: a command that may set an expiry in a form that the importer can't hold has its keys fetched whole (`canHold` in `importer/replay.go`).

**Elsewhere.** Every form of expiry was sent to Redis 8.8, and its stream was read. It also passes on options that follow the fields of `HSETEX` and `HPEXPIREAT`. Those hashes are now fetched.

**Cost.** Those fetches.

**Test.** `TestNoFormOfExpiryLeavesAnEarlierOneHeld`.
