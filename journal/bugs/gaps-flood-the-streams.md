# One `FLUSHALL` beside many feeds stopped a cluster

**Found by** a tester of the limits (a model).

**How it showed.** With 4,096 partitions and 16 feeds of 64 shards, small nodes took over a second for each `SET`, for minutes.

**Cause.** Each partition's gap went to all 1,024 streams, which then kept four million marks. The core unpacked them all five times a second, and a round counted a gap only once.

**Fix.** A gap goes only to the shards that have the partition's keys, or lie in it. A round counts each copy, and the chores pass over the marks. The same cluster then wrote as fast as before, 20 s after the flush.

**Cost.** A forced recovery no longer gives a gap to shards that have lost nothing.

**Test.** `TestGapGoesToTheStreamsThatItConcernsAndNoOthers`.
