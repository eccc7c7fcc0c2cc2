# A52: nodes that a recovery had done without undid it

**Found by** a tester. After a forced rebuild and 500 new writes, the two abandoned nodes came up 2 s before the others. The controllers rebuilt the map from theirs, and the new writes were lost under HEALTHY.

**Cause.** A rebuild took its base from the offers alone, though the controllers' own map was later, and named a node that the offers did not.

**Fix.** The controllers' own map is the base if nodes have acted on it beyond the best offer, and one of its nodes is missing. A rebuild waits for the nodes of both. Marking nodes down does not count as acting, so controllers that idle on old folders gain nothing.

**Guessed wrong.** Taking it also with every node there. That map may have been built on stray folders, and the real ones then counted as empty: `TestRebuildDoesNotTakeEmptyFoldersForIntact`.

**A second tester** brought the abandoned machines back with their controllers' folders, which outvoted the one that had the recovery. Of two histories that have parted, the one with more forced recoveries now wins the founding.
A third tester showed that this also overthrew a running group, to which an operator had gone back after a recovery. It now counts at a founding only. There the two cases look alike, and the recovery still wins.

**Tests.** `TestRebuildKeepsWhatTheControllersDidWithNodesThatAreMissing`, `TestForcedRecoveryOutranksTheHistoryThatItGaveUp`.
