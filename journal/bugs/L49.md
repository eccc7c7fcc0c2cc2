# L49: damage on three cramped nodes in turn loses a partition

**Found by** a tester of [D38](D38.md).

**How it showed.** Another program left 2 MiB on each disk, and one bit was flipped on each node in turn, in three different partitions. The first two nodes gave up all eight partitions, and deleted `damaged/` to make room for the refill.
When room returned, the third node's damaged partition was gone for good, although two sound copies of it had existed.

**Cause.** A node gave up a sound copy if one other node ran with that partition. That node's copy may have damage that nothing has read yet, or fail before the refill.

**Fix.** A sound copy is given up only while as many others run as a write needs: two, or three with five copies (`isDispensable` in `node/salvage.go`).

**Cost.** If two of a partition's three nodes are damaged and have no room even for a patch, or one is and another is lost, the partition stops until a disk gets room. It used to refill by itself from the last copy.
It also stops if such a node was one of only two in the set, and the other has restarted too.

**Tests.** `TestSoundCopyIsGivenUpOnlyBesideTwoOthers` and `TestDamagedNodesWithNoRoomGiveUpOnlyWhatTwoRunningNodesHave`.
