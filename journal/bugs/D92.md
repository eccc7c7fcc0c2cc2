# D92: after one node's mended outage, a cut of 5 s emptied another

**Found by** a tester. A node was cut off, emptied, mended and refilled. A minute later another was cut off for 5 s, and lost its replicas at once. No write was lost.

**Cause.** A long outage was forgotten only once its two ends shared a set, and with few partitions they may never. Any suspicion of 3 s on that link then counted as a relapse, which gets no grace.

**Fix.** It is also forgotten once both ends are in some set, monitor the link, and have not complained for a grace period. That proves nothing of failed copies, so those outages stay.

**Test.** `TestAMendedOutageTakesNoGraceFromTheNext`.
