# An old source on old folders kept its own writes through a failback

**Found by** a tester of the standby's fixes (a model), on real processes.

**How it showed.** After a disaster, the old source came back from snapshots of its whole machines, and took 20 writes before it heard of its replacement. `follow --accept-data-loss` copied nothing. After the switch back those 20 keys were there, and 18 of 200 confirmed ones were gone.

**Cause.** The source had forgotten two restarts, so it used their epochs again. The end of its log was then a position in its successor's log too, and it went on from there. [Rule S7](failback-mixes-two-histories.md) compared only generations.

**Fix.** From level 7, a promotion notes the last map that it had followed which changed a partition. An old source whose history lacks that map discards every partition as it follows. One that has it can't have used any of those epochs again.

**Cost.** Such a source is copied whole. So is one whose successor has since handed over to a third cluster, since the note is then of another cluster's map.

**Tests.** `TestAnOldSourceOnOldFoldersDropsEverything` and `TestAnOldSourceDropsEverythingAfterAFurtherSwitch`.

**What is left.** A promotion below level 7 has no such note.
