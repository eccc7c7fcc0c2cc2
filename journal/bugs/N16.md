# N16: a script's error passes for UNKNOWN

**Found by** the review of c65b260. `UNKNOWN_PLAYER` was retried for 30 s, and ended in doubt.

**Cause.** Codes were matched as prefixes.

**Fix.** Each adapter has one function that classifies an error, by its whole first word. There and in the Go client, `ERR internal error` no longer counts as a stored reply.

**Test.** `TestRules`: "a script's own error".
