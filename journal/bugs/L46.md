# L46: a forced recovery forgot the lead that it gave to versions

**Found by** the test of [L11's fix](L11.md). After a step forward of the clocks, the second of two forced recoveries leapt by 2⁴⁸. A restore then lowered the versions by as much.

**Cause.** A generation's first entry notes the lead in the partition's settings. But that entry brings settings too, and they were completed from the state before it.
After a step forward the partition's own time is behind Unix time, so every recovery has a lead to lose.

**Fix.** `SetSettings` keeps the entry's lead. If that same entry follows a step, the lead is noted again, over the corrected time.

**Cost.** None.

**Test.** Two more rows of `TestRestorePassesAForcedRecoveryOfVersionsThatWereAhead`.
