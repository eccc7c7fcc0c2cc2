# D64: an `INVENTORY` that could not be read cost the node its log and store

**Found by** a tester. A missing or corrupt one is made anew, but `EIO` failed every remedy up to the last, which starts empty.

**Fix.** It is made anew too.

**Test.** `TestInventoryThatCannotBeReadIsMadeAnew`.
