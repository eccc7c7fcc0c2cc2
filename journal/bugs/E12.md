# E12: `remove` of a node that only the controllers can't hear gave no reason for waiting

**Found by** a tester. The node kept its primaries, and served them. `remove` waited without a word, and `status` said that they did not serve.

**Cause.** A primary is replaced only if its backups lose it, and hands over only if it hears the map. The line of progress named only unheard nodes of the move's target.

**Fix.** It names the primary and the two cures, and `status` says that the partitions may be serving. It still exits 1, since the controllers can't know.

**Test.** `TestAMoveFromAPrimaryThatOnlyTheControllersMissSaysWhy`.
