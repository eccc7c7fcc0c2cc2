# After the upgrade, a long string could not be read or deleted

Found by a tester. On nodes of 256 MiB, every command that named an 18 MiB string of release 0.1.0 got `OOM`, even `DEL`.

**Cause.** Such a string may be one record, so opening it is charged twice its length. That alone passed the limit on a call.

**Fix.** A call's longest such string is held, so that the cache and other calls give way, but not charged. Further ones still are, and can be used one at a time.
Reads follow that at once, and writes from feature level 3. Collections count 8 KiB at most, and one sorted set of any size could already be opened.

`COPY` and `RENAME` also left such a string in one record under a new version, which the meter takes to be in chunks and charges nothing for. They now cut it.

**Tests.** `TestOneStringOfTheFirstReleaseCanBeUsedWhateverItsLength`, `TestLongStringOfTheFirstReleaseIsCutWhenItGetsANewName`.
