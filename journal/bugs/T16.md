# T16: three faults at the edges of imports and exports

**Found by** the review of c65b260.

**How it showed.** An export changed a stream's `max-deleted-entry-id`, on which its groups' `lag` depends. `--follow` failed on a field that expires at 2^63-1. A plain import into nodes of 512 MiB failed on a stream whose one entry has 30 MiB.

**Cause.** Stand-ins for pending entries that had been trimmed were removed by `XDEL`, and `XSETID` cannot put that mark back to zero. Holding the expiry for a year overflowed. `XINFO STREAM` returns the first entry and the last, and so that one twice.

**Fix.** Stand-ins before the first entry are trimmed. A held expiry stops at the last moment, and is released by what was noted of it. The state is read with `FULL COUNT 1`.

**Cost.** None.

**Tests.** `TestExportKeepsATrimmedStreamsCounters`, `TestFollowTheLatestExpiry`, `TestImportOfAStreamWithOneLongEntry`.
