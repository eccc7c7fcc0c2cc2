# A hook added to a go-redis `Tx` dropped its `WATCH`

**Showed** with no fault: a block overwrote a watched key that had changed, and gave no error.

**Cause.** The adapter keeps a session's guards in its chain of hooks, since go-redis does not tell a hook which `Tx` calls it. `AddHook` builds the chain anew, and the new one got an empty session. A refused `SELECT` was forgotten in the same way.

**Fix.** The adapted client's own chain keeps its session; its mutex shows when `AddHook` is for that client. Nothing ties the new chain of a `Tx` or `Conn` to its old one, so that refuses commands, with an error that says what to do. Such a hook would have missed every command with a key anyway.

**Rejected.** Matching chains by the identity of their innermost function fails once a hook wraps it. Matching by goroutine is a guess.

**Test.** `TestSessions`: "a later hook drops no watch".
