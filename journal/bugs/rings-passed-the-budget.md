# Rings of changes took a small node past its memory

**How it showed.** `TestSortedSetsThatDoNotFitTogetherTakeTurns` once peaked just over its 160 MiB. Its nodes had peaked at 140 to 152 before there were rings, and at 150 to 156 since.

**Cause.** Every large sorted set had a ring of an eighth of its size at every replica, although no copy pulled it. With no rings the peaks were 142 to 154.

**Fix.** A ring has a quarter of that limit until it is first pulled. A board of 40 million still has about the largest ring, and a smaller one's copies have less time to return after a failover before they must refill.

**Test.** That one, which shows it only by chance. Its margin is still only a few MiB.
