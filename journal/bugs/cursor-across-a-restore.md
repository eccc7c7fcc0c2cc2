# A feed's cursor went wrong across a restore

**Found by** a tester of the fixes of feeds (a model).

**How it showed.** In two ways. A reader moved to a cluster that had been restored from a backup, after the old cluster had taken one more write. It met no gap, kept the lost write and skipped a real one. And in a cluster that had once been promoted, a restore sent a reader back to the promotion's gap, so it got every timer since then again. A second promotion did the same.

**Cause.** The count in an ID [named the generation](cursor-of-a-lost-history.md), which a restore does not raise. Also, a lost cursor that was dated within its own history was always taken for a twin's, and sent to the start of that history.

**Fix.** The number above the count rises with each restore and each generation. A stream that was restored empty takes the first restore's gap as the sign. A cursor that is past the last record of its history starts at the gap that follows.

**Cost.** The count passes what a JavaScript number holds after 90 restores and promotions together. Two clusters restored from one backup are twins, whose readers start at the restore's gap.

**Test.** `TestCursorStartsAtTheGapOfARestore` and `TestCursorPastTheEndOfItsHistoryRepeatsNoneOfIt`.
