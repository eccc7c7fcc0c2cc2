# A failed IFVERSION let the rest of its block run

Found by a tester: the debit was refused, and the item granted.

**Cause.** The guard was an error of one command, and as in Redis the others went on.

**Fix.** All guards are checked before the block's first command, and one that fails refuses the block with `CONFLICT` ([whole-blocks.md](../whole-blocks.md)). Entries of release 0.1 replay as they ran.

**Tests.** `TestFailedVersionGuardRefusesItsWholeBlock`, with the guard first, last and under an ID, and `TestEntriesOfTheFirstReleaseKeepTheirOutcomes`.
