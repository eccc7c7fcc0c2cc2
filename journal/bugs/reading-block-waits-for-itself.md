# A reading block waited for itself, and kept its keys for ever

Found by the blocks' simulator, at seed 913 of the new `TestMatchesWithLoneShares`. Release 0.5.0 has the same code.

**How it showed.** A block that only read a board and some players had open shares. Its Decide arrived twice, as after a lost connection. No Finish of it could then run, and every later match on those slots waited behind it.

**Cause.** Only its request ID kept a committed Decide from running again, and such a block has none. The repeat left a second commit record, whose predecessor in each slot was the first, and so the block itself.

**Fix.** From level 7 the pivot remembers such an attempt as it commits, as it does one that it bars. A repeat then gets the first order, with no replies. At any level, a record no longer names its own attempt as its predecessor, which frees keys that are stuck already unless another match was decided between the two.

**Cost.** One record in the table of request IDs, for each reading block that has open shares.

**Test.** `TestRepeatedDecisionOfAReadingBlockCommitsOnce`.
