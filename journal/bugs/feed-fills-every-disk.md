# A feed filled every disk for good

**Found by** a tester of the limits (a model).

**How it showed.** One full disk stopped a feed's stream. The outboxes then filled the other disks, so the stream had no room even after the first was freed, and every write got `OOM`. Pops and expiries freed nothing, since their data went to the outboxes.

**Cause.** Only a delivery freed an outbox, and a delivery needs space. Each partition had its own limit, whatever the disk had left. By reading, a stream of the default 1 GiB could fill a small disk alone.

**Fix.** From level 7 a primary [gives records up](../feeds.md#giving-way) once a replica has under 64 MiB for growth. It logs an entry that empties an outbox, or trims a stream, and neither needs space.

**Cost.** Gaps come sooner on a short disk, and timers behind them are lost.

**Test.** `TestFeedsGiveWayOnlyWhereThatMakesRoom`, `TestOutboxAndStreamGiveWayWithAGap` and `TestFeedGivesWayOnAShortDisk`.
