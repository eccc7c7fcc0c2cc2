# U33: an inquest let two lost disks of five stop a partition

**Found by** the test of the [census](../census.md), in one seed of a wider search by the simulator. It was not shown on real processes.

**Cause.** An inquest's highest answer was an uncommitted marker, whose disk was then lost. That floor gave way only if no other copy was empty, which is the rule for three copies.

**Fix.** It gives way while at most a quorum of copies are empty. That costs nothing.

**Test.** `TestInquestGivesUpALostTailUnlessOverAQuorumIsEmpty`.
