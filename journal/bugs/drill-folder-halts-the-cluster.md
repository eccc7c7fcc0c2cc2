# One node on a drill's folder halted the cluster

Found by a tester who checked clients' records (a model).

**How it showed.** All folders were copied, and the copies ran as a drill with other controllers and another secret, until their map's version was the higher. The live cluster was stopped, one node's folder was replaced by the drill's, and all was started.
No partition served, and `tallow status` said that the controllers had lost history.

**Cause.** The node noticed that its log had run elsewhere, but still reported the version of its saved map. The controllers take a version that they lack for proof that they were rolled back.

**Fix.** From level 7, a folder that counts as an old one, and whose map is from other controllers, registers as a stray. The controllers treat it like one that a forced recovery gave up. Once the other nodes have confirmed their map, it sets its data aside and is refilled. If over a quorum of machines come with such folders, it is still the controllers that count as behind.
A sound folder that moves to other controllers keeps its ID, and is no stray.

**Cost.** None measured. A machine without marks can't tell such a folder from its own, and still halts the controllers.

**Test.** `TestOneFolderOfADrillIsOneBadDisk`.

## The marks that such a folder had saved

Found by a tester of this fix (a model).

**How it showed.** The drill was stopped with its controllers first, so its nodes saved their peers' marks. One of its folders then took a live one's place, and started first. No partition served, since the two sound folders counted as old.

**Cause.** A drill gives the same incarnations to other processes. The stray set its data aside, but still told the controllers how far those had got.

**Fix.** A stray deletes the marks of its peers as it starts. A disowned folder that really moves to other controllers loses them too.

**Test.** `TestFolderOfADrillBringsNoMarksOfItsPeers`.
