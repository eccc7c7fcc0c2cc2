# L32: a hash that release 0.3 damaged only at a backup is not mended (open)

**Found by** a tester of [L1](L1.md).

**How it shows.** Release 0.3 ran twelve pairs of `COPY` and `HDEL`. After the upgrade and `tallow backup`, the primary answered 3 to each `HLEN`, and a backup answered -7 for one copy, under `HEALTHY`.
In a run with more kinds of write and short audits, the copies differed with no majority.

**Cause.** Each replica raced its own jobs, so each has its own damage. `tallow backup` walks only the primary's copy, and only a primary can log a recount. Nothing looks at the others until an audit.

**A fix to try.** Audit each partition as its level rises to 5, and have a backup send the names that it finds to its primary.
A field that kept its old expiry on some replicas would still differ, so copying the backups anew from the mended primary may be the whole cure. Neither has been tried.

**Test.** `TestOpenBugHashDamagedOnlyAtABackupIsNotMended`. It depends on the race in release 0.3, so it does not show the bug every time.
