# N19: the repeat of a watched block runs unguarded

**Found by** a tester of the clients. A block ended in doubt, its wallet was emptied, and the repeat under the error's ID overdrew it.

**Cause.** The first call used up the guards.

**Fix.** The adapter keeps the guards of a block in doubt under its ID, for twice the retention. A repeat without watches of its own takes them. Another client that repeats the block must watch for itself.

**Test.** `TestRules`: "a watched block keeps its watch".
