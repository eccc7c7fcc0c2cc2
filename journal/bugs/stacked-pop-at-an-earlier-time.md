# A stacked pop brought back an expired key

**How it showed.** A script that popped a job and made a lease permanent found that lease, although a reader had seen it gone. Replicas that had swept the key and replicas that had not could then differ.

**Cause.** A whole stack ran at the time of its first pop, including on keys that only later pops had locked.

**Fix.** A first patch kept such a pop out of the stack. That left every stacked pop at a time before its own, which was tolerable only while a stack lasted one commit.
From level 6 each runs at the time of its own entry, at its rehearsal and at its verdict. One rehearsal opens each key once, at the time of the first pop that has it. So the pop is put off if any key or field that the rehearsal met, or any expiry that it set, is due by the pop's own time.
Replicas differ in how exactly they know a large hash's next expiry, so the rehearsal has them look it up, as a block across slots does.

The other runs at an earlier time are the verdict and a gateway's repeat. Both use only keys that have been locked since that time, which no replica sweeps and no reader sees.
Entries of level 5 replay as they ran, bug included (`exec/engine/legacy.go`). So a primary of this release stacks nothing below level 6.

**Tests.** `TestStackedTakeBringsNoExpiredKeyBack`, `TestPopJoinsNoStackWhoseKeyHasExpired`, `TestStackedPopCountsFromItsOwnTime`, `TestPopsDoNotStackBelowLevel6`. The first three compare a backup's data with the primary's.
