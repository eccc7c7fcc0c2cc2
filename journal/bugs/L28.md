# L28: a block that is resent after 16 other refusals runs unguarded (open)

**Found by** reading the fix of [L22](L22.md), and shown by a tester. One connection has 17 different watched blocks refused, and then resends the first without its `WATCH`.

**Cause.** A connection keeps the guards of 16 blocks.

**Why it is open.** A client that starts again with a new `WATCH` and new values never claims its guards, so they need a bound. Refusing all unwatched blocks past it would stop such a client's other work for as long as its connection lasts.

**Test.** `TestOpenBugBlockResentAfterManyOtherRefusalsIsUnguarded`.
