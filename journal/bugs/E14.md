# E14: `rebalance` waited for ever after a rebuild of the map

**Found by** a tester, once. The cause was read from the code: a rebuild forgets the count of rounds, so the awaited one never ended.

**Fix.** The command fails, and says to run it again.

**Test.** `TestRebalanceEndsWhenARebuildHasForgottenIt`.
