# A failback mixed two histories, or never ended

**Found by** a tester of the standby (a model), on real processes.

**How it showed.** An old source had a forced recovery after its standby's promotion, and then followed that one. If its epoch was the higher, `follow` waited for ever. If the two were equal, it kept its own log and appended its successor's. After the switch back, 18 of 50 purchases were gone, and dropped writes were there.

**Cause.** A promotion and a recovery each take the next generation, and date its epochs by the second. Two clusters that knew nothing of each other so gave the same positions to different entries.

**Fix.** Rule S7, from level 7. `follow` discards each partition whose generation is not below that of the successor's promotion. If further switches lie between, it [now discards them all](failback-from-old-folders.md). A second standby that may have pulled such a generation starts over, and needs `--accept-data-loss`.

Random bits in the generation would have made a collision unlikely, but generations are part of key versions, and must rise.

**Cost.** Those partitions are copied whole, and are deleted before the copy exists. The manual now says that an old source needs no recovery in order to follow.

**Tests.** `TestAnOldSourceDropsTheGenerationsThatItsSuccessorNeverSaw`, `TestAnOldSourceKeepsAGenerationFromBeforeThePromotion` and `TestARegionThatWasRecoveredFromOneDiskFollowsAndTakesOver`.
