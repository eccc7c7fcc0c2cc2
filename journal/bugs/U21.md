# U21: a pivot's script with many undeclared keys runs out of time

**Found by** the tester of the fixes for [L2](L2.md) and L15, which together caused it.

**How it showed.** A block had a script on 400 undeclared keys of its first slot, and `PTTL` in another. It got `CLUSTERDOWN` 18 times in 20, and had taken 30 ms at c65b260.

**Cause.** The block locked its pivot to find an instant, and then learned the keys at one a round. Only after 256 rounds did it leave the pivot unlocked.

**Fix.** It does so after four. The block then took 43 ms.

**Cost.** None.

**Test.** `TestPivotWithManyUndeclaredKeysIsLeftUnlocked` in `internal/client/coordinator`.
