# N10: a cancelled asyncio pop loses its job

**Found by** the review of c65b260. A `BLPOP` was cancelled while it committed.

**Cause.** A pop under an ID is final, and the adapter dropped the ID with the call.

**Fix.** A cancelled wait is fenced. If it has taken an element, the call returns that, and the task is cancelled again at its next `await`, unless a timeout has withdrawn the cancellation by then. If the fence fails for 5 s, the exception carries the ID.

**Cost.** Cancelling a wait takes a new connection and a commit.

**Test.** `TestRules`: "a cancelled pop".
