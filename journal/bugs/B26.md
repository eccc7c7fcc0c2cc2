# B26: a write that got `OOM` ran after those behind it

**Found by** a tester, in the work after 0.1.0: `ZADD` to a full board and `RENAME` were pipelined through the gateway, and the primary died. Both were acknowledged, and the member was in a new board.

**Cause.** Limits are now enforced as an entry is applied, when later writes are in the log already. The refusal was not remembered, so the resend ran anew, while the `RENAME` got its stored reply.

**Fix.** Every replica records such a refusal under a digest of its own. A stream announces a resend after a lost reply (`TALLOW AGAIN`, a flag in the entry), and only such an entry heeds the record.
The write then ends in `UNKNOWN`, with `OOM` as its cause, since the lost attempt might be another than the recorded one. The caller's own retry under the same ID still runs.

**Rejected.** Remembering the refusal under the ID itself is right only for IDs that the client made. Holding every write until the one before it is applied ends pipelining.

**Without `TALLOW RUNS`.** A Go client of 0.1.0 announces nothing, and relies on `TALLOW AFTER` alone. The primary does not log such a request until those that it follows have been applied (`replica/order.go`).
Release 0.2 predicted which writes could meet a limit, so that small ones still pipelined. That took 150 lines and a flag on 38 commands, served only that client, and could not cover a script, so it was deleted.

**Cost.** One record for each such refusal, and one short command before each resend of a stream. Without `TALLOW RUNS`, a chain runs one write a commit:
`APPEND` fell from 11,000 a second to 430 in one run on a busy machine.

**Tests.** `TestResendDoesNotRunAfterItsLostAttemptWasRefused`, `TestStreamAnnouncesAResendAndEndsWithItsRefusal`, and `TestDeclaredWriteDoesNotRunBehindALimitThatIsMetInTheLog`.
