# N46: status said to empty a node while a tie mended itself

**Found by** a tester of [L32](L32.md), who rolled a loaded cluster from release 0.3 with hashes that it had damaged.

**How it showed.** One backup gave up its copy after a tie. For the two nodes that held the other copies, `tallow status` said "empty the node that is wrong". To obey could have left one copy.

**Cause.** Every replica but the one that yielded took the tie for one that needs an operator.

**Fix.** A tie that goes to the primary has its own message, which says to wait. Status still exits with 1, since the copies do differ. It costs nothing.

**Test.** `TestStatusAsksToEmptyNoNodeWhileATieMendsItself`.
