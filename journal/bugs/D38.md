# D38: on disks over half full, one flipped bit condemned sound partitions

Found by a tester. With three disks 64% full and one bit flipped on each, every node condemned 38 of 64 partitions, and a quarter never served again. The review of c65b260 listed what the patch below had left.

**Cause.** The salvage of [F5](F5.md) copies the whole store, and condemned what did not fit.

**Fix.** Unless a copy surely fits, the node patches the store (`data/records/patch.go`). It links the files into a new folder, opens that with no background work,
and excises the partitions that cannot be read. A damaged table is excised by its bounds, and the sound keys within them are copied back. A damaged blob file is rebuilt, as below.
The result must pass the check of a start without the damaged files. The old store does not change, so a crash or a failure loses nothing.
The tester's case now costs each node one partition, and so does the same with small values.

**Cost.** The store is read twice, as for a copy. `damaged/` keeps the shared files from being freed until it is deleted.

**With no room even for that.** A table of level 0 may span most keys. If its range does not fit, the patch excises everything but the readable partitions, and lists the table as it now is. That writes nothing but the catalog.
With 5 MiB free and one bit flipped at each of 60 places in a table, 59 stores lost only their unreadable partitions, and passed a full check and compaction. In the other the patch failed, which leaves the copy.
Damage under a range deletion within a sound partition is met only by a later compaction, and then counts as older than the inventory.

A table with a bad sector is copied with zeroes for that page, which needs room for that one file.

**Blob files.** A damaged one can't be kept, since Pebble panics if a rewrite meets the damage. At first its sound values were moved into tables, and every table that referred to it was compacted.
Those may be most of the tree, so the room needed grew with the store. Now the file is written anew with each value in its old place (`data/storefiles/mendblobs.go`), and no table changes.

A lost value gets a stand-in. No client can read one: a value counts as lost only where the inventory has placed the damage, and each partition that is kept has been read through with that part unreadable.
A compaction may still read one, if a higher level has replaced its record.

| stand-in | why not, or why |
| --- | --- |
| One byte | A compaction that moves values checks their lengths, and would fail the store |
| Zeroes of the old length | A dead bucket of scores may still be merged, and zeroes are not always a bucket |
| **A bucket of removals, of the old length** | It serves for every kind of value |

Only the last was built. With three bits flipped in the blob files of each of three real nodes of 0.9 GB, a patch took under 5 s. They refilled 2, 3 and 9 of 64 partitions, and all 800,000 keys were right.

**When no patch can be made.** That is so if a copy of the damaged files does not fit beside the last 4 MiB, the damage is older than the inventory, the file system has no hard links, or a damaged table that must be kept refers to a damaged blob file.
The node then copies what fits, and gives up a readable partition only if two other nodes of its in-sync set run with a sound copy (`node/salvage.go`). The same map must call this node down.
A dead process never comes up again, so of nodes that fail together the last can't count on any other. Otherwise the node keeps its store, and tries again once the disk has 16 MiB more, or another partition can be spared.

That costs availability: a node that waits serves none of its partitions. If two of three wait, an operator must enlarge a disk, and nothing is lost.

**Rejected.** Counting on one sound copy spares the operator when two nodes are damaged, but lost a partition ([L49](L49.md)).
Having each node keep a different third works only up to 70% full, and leaves no room for the refill.

**Tests.** `TestPatchCondemnsOnlyWhatCannotBeRead`, `TestDamagedNodeWithNoRoomForACopyKeepsItsSoundPartitions`, `TestPatchWithNoRoomToCopyATableKeepsItsSoundParts`,
`TestPatchOfABlobFileNeedsRoomOnlyForThatFile`, `TestPatchOfAFileWithABadSectorNeedsRoomOnlyForThatFile`, `TestPatchedBlobFileCanBeRewrittenAndPatchedAgain`,
`TestSalvageWithoutRoomGivesUpOnlyDispensablePartitions` and `TestDamagedNodesWithNoRoomGiveUpOnlyWhatTwoRunningNodesHave`.
