# A read at a copy missed its own connection's update

**Found by** a tester of edges and copies (a model).

**How it showed.** A connection's update of a board waited for over a second behind a stalled write. The connection then read another board, and the first again. That read showed the old score.

**Cause.** The read of the second board evicted the lane at the first, which looked idle because its commands were still in the pipeline. The new lane knew nothing of them.

**Fix.** A lane counts a command from when that chooses it.

**Cost.** None.

**Test.** `TestReadAtACopySeesAnUpdateThatHasWaitedLong`.
