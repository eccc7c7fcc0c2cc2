# D88: with slow commits of the controllers, no repair began

**Found by** a tester. One controller's syncs took 400 ms, and another machine died. After 140 s of light writes, 9 of 12 partitions still had two copies.

**Cause.** Moves are planned only for a command that is otherwise empty. Under writes there are new marks every 500 ms, so with commits that slow none was.

**Fix.** Marks are added after the planning, which they do not affect.

**Test.** `TestRepairStartsThoughEachCommitOutlastsTheMarks`.
