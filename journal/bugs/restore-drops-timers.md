# A restore dropped timers, and a rebuild its feeds

**Found by** a tester who followed the manual (a model).

**How it showed.** Twenty timers fell due between a backup and its restore. None ever fired, and the gap's remedy could not find them. In a rebuilt cluster the streams came back with no feed, so workers waited for ever.

**Cause.** A restore deleted a key whose expiry had passed, and told nobody. Reading showed two more ways to lose one: a backup left out the keys that awaited reaping, and the outboxes.

**Fix.** From level 7 a restored key that anybody follows stays until it is reaped. A backup has the unreaped keys, the outboxes and the streams' marks, and the restore passes on each expiry beyond its stream's mark. To fire the whole outbox would have repeated up to two seconds of timers, which are trimmed late. A restore into another cluster first makes the feeds that the backup's settings name.

**Cost.** A share of a restore may read the streams' files too. A drill's cluster gets the feeds. Timers that fell due fire in the order of their names, and not of their times.

**Test.** `TestRestoreFiresTheTimersThatFellDue`, `TestBackupHasTheKeysThatAwaitReaping`, `TestRebuiltClusterHasItsFeedsAndFiresTheTimersThatFellDue` and `TestRestoreFiresOnceTheTimersThatWereOnTheirWay`.
