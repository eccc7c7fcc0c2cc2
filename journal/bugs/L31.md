# L31: replicas charged a write differently after a hash had emptied

**Found by** a tester of [U3](U3.md), whose fix brought it in. No release has it.

**How it showed.** With no fault, a spread hash lost its last field to an expiry. A block then began a stream under that name, and appended to a busy string.
Audits logged `replicas hold different data`. The grants differed, so a later write could have run on one replica and been stopped on another.

**Cause.** Opening a hash that turns out to be empty called `Key.forget`, which marks the key's record as charged. A replica that had swept the hash opened an absent key, with no mark.
There the stream became the call's first changed key, and the string lost the exemption of a hot key. Elsewhere it kept it.

**Fix.** Settling clears the mark, so the meter sees an absent key either way.

**Cost.** None.

**Test.** `TestChargeIsTheSameWhetherOrNotAnEmptiedHashHasBeenSwept`.
