# B6: `IDEXPIRED` said that the command was not run

**Found by** a tester. The text spoke for every attempt, though the first may have run, so a caller would resend under a new ID.

**Fix.** It says that this attempt changed nothing and that an earlier one may have. After an attempt in doubt, the Go client and the gateway turn it into `UNKNOWN`, and fail what their stream has behind it.

**Tests.** `TestAfterDoubtOnlyAStoredReplyIsReturned` and `TestIDKeepsItsDateAfterAnAttemptThatMayHaveRun`.
