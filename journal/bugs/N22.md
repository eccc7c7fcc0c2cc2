# N22: a frozen key stalls a Node client

**Found by** a tester of the clients. A `DEL` across slots that named a frozen key held up all other callers for 30 s.

**Cause.** The gateway replies `UNKNOWN` to a command that has run only in part. The adapter repeated it at the head of every round.

**Fix.** That reply ends the call at once, unless the part's own error is one that may pass.

**Test.** `TestRules`: "a command that can run only in part".
