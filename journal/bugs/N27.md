# N27: in Node, a conflict whose reply is lost becomes an error

**Found by** a test of the fix for [N2](N2.md). A watched block met a changed key, a write behind it ran, and the connection broke. The block ended with "the write was refused, and a later one has run", which a `WATCH` loop does not retry.

**Cause.** A conflict leaves the block's ID unused, so to the look-up it is like a lost `OOM`. In Go and Python a block shares no round with other writes.

**Fix.** A watched block that has been withdrawn gets a null, as for a conflict. If the cause was a limit, the caller's next try meets that. A caller's own ID can't be withdrawn, so such a block still ends in `UnknownError`, and its repeat gets the null.

**Cost.** None.

**Test.** `TestRules`: "a conflict whose reply is lost".
