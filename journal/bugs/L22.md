# L22: a block that was resent after an outage ran unguarded

**Found by** a tester. With two nodes paused, a gateway's clients resent their watched blocks until these ran, and overdrew a wallet. One had another block pipelined behind it, and one an `EVALSHA` that was refused as it was queued.

**Cause.** Any `EXEC` dropped the kept guard, and a block that aborted, or fell in a pipeline's overflow, kept none.

**Fix.** One rule, in `front/session/guards.go`: a block's watches end once it has run, or at `DISCARD`, `UNWATCH` or `RESET`. Otherwise they wait for the next block with the same wording.
The first fix of [L21](L21.md) compared queued commands, which an aborted block lacks. The wording is now hashed as each command arrives, and only where there are watches. A block with a command too large to read matches any of its length.

**Cost.** A later block with the very same commands may get one nil that it did not ask for. A connection keeps the guards of its last 16 such blocks.

**Test.** `TestUsers/resent_blocks`, `TestResentBlockKeepsItsWatchesPastOtherBlocks`.
