# M24: many blocks across slots are refused beside a busy queue

Found by a tester of [M18](M18.md). It is open, and has no test.

**How it showed.** 40 workers ran `BLPOP` on one list, while 30 clients each repeated a block with an `RPUSH` or `LREM` on it and an `INCR` in another slot. With no fault, 2 to 8% of the blocks got `TRYAGAIN` or `CLUSTERDOWN`, in 4 of 4 runs on a busy machine. About 210 passed in 6 s. Release 0.3.0 passed 1,208 and 1,528, and refused none. With 4 such clients none was refused.

**Cause.** Not traced. Probably the blocks share the list's lock with [provisional pops](../provisional-pops.md), and the end of their line runs out of time.

**Tried.** With blocks let past the pops at every turn, 2 and 5% were still refused.
