# L57: a script that met a lock made other clients' writes run twice

**Found by** the tester of [L51](L51.md)'s fix, who mixed all the stops of a log.

**How it showed.** With no fault, 95 of 2,016 increments at a node counted twice. Meanwhile a script pushed to a list, and then used an undeclared key that blocks across slots kept locking.

**Cause.** The script was undone and stopped the log. Its charge was then drawn from a copy of the grant from before the entry, which wiped the stop out. The primary logged the writes behind it again, though they ran.
Release 0.3 has the same code, but charges only a script that has stored more than it carried, and passes that case.

**Fix.** From level 5 such a script draws nothing. Older entries must replay as they ran, so a stop is now reported only if the partition's state has it. Without one the primary restarts the script alone.

**Cost.** Below level 5, the script gets `UNKNOWN` if its pipeline has passed it.

**Test.** `TestAStopIsReportedOnlyIfLaterWritesAreSkipped`.
