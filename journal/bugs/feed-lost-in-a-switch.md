# A switch to a standby lost a feed's newest records

**How it showed.** 6,000 timers expired over six seconds, around `tallow standby promote`. A feed with `--only expired` had 5,970 of them, and a gap. The keys were gone, so no reader could make up for that, although a switch is to lose nothing. It was never released.

**Cause.** A new generation emptied each outbox, so that its offsets could leap above those of any lost entries. That dropped what had not been delivered.

**Fix.** Offsets no longer leap. A change is named by an *era* and an offset, and a new generation starts a higher era at the outbox's tail. What is before that is still sent in its old era, so the stream's marks drop just what it has had. The same holds after a disaster or a forced recovery, for the changes that survive it.

| other cure | why not |
| --- | --- |
| Drain the outboxes before a switch | It lengthens the stop of writes, and does nothing for a disaster |
| Send the old changes in the new generation | Those of the last two seconds would arrive twice |

A switch still shows gaps, since a partition can't tell it from a disaster. With the fix, two switches told each of 6,000 timers once. A promotion after a kill told all 6,000, and 597 of them again behind its gap, as the data had gone back.

This kept only one earlier era, which [lost timers in two switches](two-switches-lose-timers.md).

**Test.** `TestPromotionNeitherLosesNorRepeatsWhatAnOutboxHolds`.
