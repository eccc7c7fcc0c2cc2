# L66: a stacked pop brought an expired key back

**Found by** a tester's reading, and then shown in the engine. It was not seen on real processes.

**How it showed.** `EXISTS old` gave 0. Then `BLPOP old q 0`, stacked on a pop of `q`, returned an element of `old`. A block with a pop and `PERSIST old` brought that key back for good.

**Cause.** A stack runs at the time of its first take. A later take could add a key that was not locked, and had expired since.

**Fix.** From level 6, a take is stacked only if the stack has locked all its keys. Any other is put off until the verdicts, as a guarded one is. Deleting the expired keys first, as a block's later round does, would keep more stacks. It was not tried, since a rehearsal must find no other key open.

**Cost.** On a slow line, consumers that name different sets of keys share fewer commits. This was not measured.

**Test.** `TestStackedTakeBringsNoExpiredKeyBack`.
