# A new standby counted its own old digests with its source's

**Found by** a developer (a model), in 6 of 20 runs of `TestStandbysStoreFromBeforeItFollowedIsNotUsed`. Release 0.5.0 has it.

**How it showed.** Just after `follow`, a node of the standby logged that replicas differed, at one of a partition's first entries, and could give up a sound copy. No data differed.

**Cause.** An audit was known by its position. A standby deletes its own data and takes its source's entries at the same positions, since both clusters begin in epoch 1. A ballot that was still open from its own history, as after a node's restart, was then completed with digests of the source's.

**Fix.** From level 7 an audit is also known by its entry's time and seed, which each digest carries. Forgetting the ballots at `follow` would have missed the digests that are under way.

**Cost.** Up to 10 bytes in each digest's frame.

**Test.** `TestAStandbysOwnAuditIsNotCountedWithItsSourcesAtThatPosition`.
