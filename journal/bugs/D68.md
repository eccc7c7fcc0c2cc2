# D68: an import of several large boards had not ended after 1,000 s

**Found by** a tester. Eight boards of 800,000 members fitted a node of 256 MiB one by one, but not together. The import built all eight at once, so each piece loaded its board again.

**Fix.** Sorted sets of 100,000 members or more are copied and compared one at a time.

**Cost.** They no longer overlap where they would fit.

**Test.** `TestLargeBoardsAreImportedOneAtATime` checks the rule. The tester's case showed the symptom.
