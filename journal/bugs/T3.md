# T3: an import called a copy verified that lacked fields, freezes or expiries

**Found by** the review of c65b260.

**How it showed.** From a Valkey whose clock was ten minutes slow, 100 of 201 keys were dropped. As a user with a key pattern, a frozen board came out thawed. A field that got the source's first expiry during the copy became permanent. All three exited with 0.

**Cause.** The comparison took the copy's own shortcuts. Fields' deadlines were not converted between the clocks, `NOPERM` for the probe's key passed for a missing command, and the survey from before the copy decided whether fields could expire.

**Fix.** - `deadlines.convert` serves keys and fields alike, and tells absent, lasting and expiring apart. The comparison excuses a missing field only if the source itself says that it has under two seconds left.
- `NOPERM` means that the command exists. A user who really may not run it fails at its first use.
- Each comparison surveys the source again, after it has taken the count of writes. Only an explicit zero in `INFO` rules out expiring fields.

The same mistakes were in three more places. The comparison that runs beside `--follow` said verified without looking at any field's expiry. An expiry that only Tallow's field had was never looked at, if the source had none. And the cutover of `--follow` gave every key the source's moment of expiry, so from a slow clock it dropped live keys after the last comparison. It now keeps the time left.

I kept pipelines at the source, and no blocks, since a plain import's user need not have `MULTI`. Deadlines are read after values, which is enough for expiry, and a write fails the import anyway.

**Cost.** One more read of Tallow for each hash that is compared. If any field expires, `--follow` reads each page of a hash twice. A user without `PEXPIRETIME` can no longer import.

**Tests.** `TestFieldsKeepTheirTimeLeftWhenClocksDiffer`, `TestFieldExpiryOnOneSideAloneIsADifference`, `TestImportFromATallow`, `TestFollowComparesFieldExpiriesBeforeTheCutover`.
