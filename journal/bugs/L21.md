# L21: a resent block lost its watch

**Found by** a tester. A watched block with a script got `CLUSTERDOWN`, its user gained a key pattern, and the resent block overwrote a newer value. Another `EXEC` in between did the same.

**Cause.** The guard recognised a block by its bytes, which hold the user's permissions. And a connection kept one guard, until its next `EXEC`.

**Fix.** A script counts by its identity, as under a request ID. A connection keeps the guards of its last 16 refused blocks, each until that block comes again, or until `UNWATCH`, `DISCARD` or `RESET`.

**Cost.** A later block with the very same commands may get one nil that it did not ask for.

**Test.** `TestResentBlockKeepsItsWatchesPastOtherBlocks`, `TestGuardKnowsAScriptWhateverItsPermissions`.
