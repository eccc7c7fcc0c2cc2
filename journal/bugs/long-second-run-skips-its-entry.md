# A long second run of a read made the primary skip its entry

**Found by** the tester of the fix for a [resent read](resent-read-stops-only-the-backups.md) (a model), which caused it. No release had it.

**How it showed.** Under a fuzzer, with no fault, an audit found within seconds that the primary's request IDs differed from its backups'. The entry was a read under `ONCE` whose reply was too long to store. The primary had no record of it, so a retry ran again and saw later writes.

**Cause.** That fix marked the second run by clearing the flag that tells an entry from a read. A run that is too long for its first try starts again from the top, and with the flag cleared it did so as a plain read. A run that paused had the flag set again by its next slice, and could then take back a stop as before.

**Fix.** The second run has a flag of its own, which is [cleared with all else](try-leaves-its-conduct.md) if the entry starts again.

**Cost.** None.

**Tests.** `TestEntryThatStartsAgainInTheSecondRunOfItsReadIsStillApplied` and `TestSecondRunOfAReadThatPausesTakesNoStopBack`.
