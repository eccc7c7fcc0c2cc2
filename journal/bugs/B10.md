# B10: a partition's time ran ahead on busy cores

Found by a tester. The monotonic clock was read at the start of a turn and the wall clock later in it, so the time was ahead by the turn's length.

**Fix.** Both come from one reading, and offsets are rounded down, so the time is never ahead. It may be up to 2 ms behind, by which a key lives longer.

**Test.** `TestLongTurnDoesNotPutTheTimeAhead`.
