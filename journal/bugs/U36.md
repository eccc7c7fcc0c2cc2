# U36: a rebuild from an older history counts a mended disk as lost

**Found by** the simulator, in 1 of 20,000 seeds. It is open, and has not been seen on real processes.

**How it shows.** Node c is refilled on a new disk while b is down. The controllers are rolled back to before that, and a loses its disk. They admit b first.
After the rebuild the partition refuses requests until it is forced, although c has every write.

**Cause.** A rebuild starts from the map with the highest version. Old controllers issue versions again, so b's map can pass c's. It names c's former folder, so c counts as empty (`isStrayOfAnotherHistory`), and that makes two.

**A fix to try.** Between maps that have parted, prefer the one whose sets changed last. A node sends its map only if its version is the highest so far, so the offers would have to change too.

**Test.** `TestOpenBugRebuildFromAnOlderHistoryCountsAMendedDiskAsLost`.
