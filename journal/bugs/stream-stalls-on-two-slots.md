# A Go stream stalled on two slots of one partition

**Found by** a tester of blocks (a model).

**How it showed.** A `Stream`'s block or a `Pipeline`'s blocking pop never started if two of its slots shared a partition.

**Cause.** The first slot's placeholder had its turn before the second had joined the queue. The search for more then stopped at the first.

**Fix.** The search passes over those that have had their turn.

**Cost.** None.

**Test.** `TestPlaceInAStreamIsReachedForTwoSlotsOfOnePartition`.
