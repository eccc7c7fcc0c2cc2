# A40: a run of `recover` that ended early let the next force an unseen loss

**Found by** a tester, against the fix of [A32](A32.md). A dry run found no leader, and said that partitions would be forced only if nothing was lost. The controllers then got a leader, and the confirmed run left 0 of 500 keys.

**Cause.** A run left its note only once it had a plan, so the next took itself for one without a dry run. A restart of the controllers had the same effect, since the note was only in memory.

**Fix.** Every run first replaces the note by one that shows no loss, on each controller that answers, leader or not. The controllers keep it in a file. A write is given up only if no controller's note stands against it.

**Guessed wrong.** The note was at first left before anything else, when controllers that were starting did not yet listen. CI showed that.

**Cost.** An interrupted run costs the next loss one more run.

**Test.** `TestRunThatFoundNoLeaderAcceptsNoLossForTheNext`.
