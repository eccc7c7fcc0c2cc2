# D38: on disks over half full, one flipped bit condemned sound partitions

Found by a tester. With three disks 64% full and one bit flipped on each, every node condemned 38 of 64 partitions, and a quarter never served again. It is narrowed, and still open.

**Cause.** The salvage of [F5](F5.md) copies the whole store, and condemned what did not fit.

**Fix.** Unless a copy surely fits, the node patches the store (`data/records/patch.go`). It links the files into a new folder, opens that with no background work,
and excises the partitions that cannot be read. A damaged table is excised by its bounds, and the sound keys within them are copied back. The sound values of a damaged blob file are written anew,
and the tables that refer to it are compacted. The result must pass the check of a start without the damaged files. The old store does not change, so a crash or a failure loses nothing.
The tester's case now costs each node one partition, and so does the same with small values.

**Cost.** The store is read twice, as for a copy. `damaged/` keeps the shared files from being freed until it is deleted.

**With no room even for that.** A table of level 0 may span most keys. If its range does not fit, the patch excises everything but the readable partitions, and lists the table as it now is. That writes nothing but the catalog.
With 5 MiB free and one bit flipped at each of 60 places in a table, 59 stores lost only their unreadable partitions, and passed a full check and compaction. In the other the patch failed, which leaves the copy.
Damage under a range deletion within a sound partition is met only by a later compaction, and then counts as older than the inventory.

**What is left.** A damaged blob file can't be kept that way, since Pebble panics if a rewrite meets the damage, and the tables that refer to it may span most keys.
If they don't fit, or the damage is older than the inventory, or the file system has no hard links, the node copies what fits, as before. So it does for a table that does not fit and has a bad sector, or damage in several pages.

**Rejected.** Waiting for peers to serve before giving up a sound partition stops every partition when two nodes are damaged, which now heals.
Having each node keep a different third works only up to 70% full, and leaves no room for the refill.

**Tests.** `TestPatchCondemnsOnlyWhatCannotBeRead`, `TestDamagedNodeWithNoRoomForACopyKeepsItsSoundPartitions`, `TestPatchWithNoRoomToCopyATableKeepsItsSoundParts` and `TestOpenBugDamagedBlobFileCostsSoundPartitionsIfEvenAPatchDoesNotFit`.
