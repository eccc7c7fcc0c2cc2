# A feed's reader missed the gap of a promotion

**Found by** a tester of the standby and the feeds (a model).

**How it showed.** A replaced source took one more write. Its reader then went on at the promoted cluster, met no gap, kept a lost write and skipped a real one.

**Cause.** An ID had only a time and a count, and the cursor's time was after the gap's.

**Fix.** From level 7 [the count names the generation](../feeds.md#cursors-of-a-lost-history). A cursor that names no record starts at the gap that ended its history. Two histories can share a generation, as when two standbys are promoted. They are then told apart unless both gave out the same count in the same millisecond.

A restore [now starts a history too](cursor-across-a-restore.md).

**Cost.** The count leaps at such a gap. In a stream that has had one, a made-up cursor such as `TIME-1` starts at a gap too.

**Test.** `TestCursorOfALostHistoryStartsAtTheGapThatEndedIt` and `TestCursorOfATwinGenerationMeetsAGap`. `TestStreamTakesEachChangeOnceOrShowsAGap` now expects the leap.
