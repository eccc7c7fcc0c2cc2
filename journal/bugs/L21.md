# L21: a resent block lost its watch

**Found by** a tester. A watched block with a script got `CLUSTERDOWN`, its user gained a key pattern, and the resent block overwrote a newer value. Another `EXEC` in between did the same.

**Cause.** The guard recognised a block by its bytes, which hold the user's permissions. And a connection kept one guard, until its next `EXEC`.

**Fix.** A block is recognised by its commands as the client sent them. [L22](L22.md) has the rule, and its cost.

**Test.** `TestUsers/resent_blocks`, `TestResentBlockKeepsItsWatchesPastOtherBlocks`.
