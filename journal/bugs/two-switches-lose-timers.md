# Two switches lost a feed's backlog

**Found by** a tester of the standby and the feeds, by reading (a model).

**How it showed.** A feed's unsent records outlasted one promotion, but not a second. There was a gap, which does not make up for a timer.

**Cause.** A partition knew only two eras, so a new one dropped what was left of the oldest.

**Fix.** From level 7 it keeps the end of each era that its outbox still has.

**Cost.** One more field in the catalog and in snapshots, which is almost always left out.

**Test.** `TestOutboxOutlastsAnyNumberOfPromotions`.
