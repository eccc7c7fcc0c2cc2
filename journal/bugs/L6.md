# L6: two rebuilds repeat epochs, and one stamp can name two maps (open)

**Found by** the review of c65b260, in [lost-folders.md](../lost-folders.md) and [G3](G3.md).

**Cause.** `rebuild` adds a fixed gap to the highest epoch on offer, so the same offers give the same epoch. Controllers on old folders likewise count on from an old epoch.
And a folder that is copied with an uncommitted change gives a version a second meaning within its era.

**Design, not tried.** Start a rebuild's epochs at the time, as [L4](L4.md) does for a recovery. The gap of a million must then shrink, since it puts epochs 11 days ahead of the clock.
A gap drawn from the era, as for incarnations, does not fit: 32 bits allow few wide draws, and the later rebuild must get the higher epoch.
The first epoch after a suspect founding needs the same rule, at level 5. For stamps, an era for each leader caused [D28](D28.md), so try a digest of the map in the stamp. Then widen the simulator's two faults that G3 narrowed.

**Test.** `TestOpenBugTwoRebuildsFromOneMapRepeatAnEpoch` is expected to fail. The stamp's half has no test.
