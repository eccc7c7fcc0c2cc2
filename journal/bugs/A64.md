# A64: a block without a request ID lost its pop to an outage

Found by a tester.

**How it showed.** `MULTI`, `TIME`, `LPOP`, `EXEC` reached the gateway while both backups were paused. It got `UNKNOWN`, and the job was gone. A long reply of such a block could also break off and lose the pop behind it.

**Cause.** A block that starts with a command without a key has no request ID. The rules of [A42](A42.md) and [B31](B31.md) asked for an ID of the gateway's own, and [A61](A61.md) took every block with a write to have a stored reply.

**Fix.** A gateway's write with no ID is treated like one with the gateway's own (`mayBeRepeatedBlindly` in `client/request.go`). Pops wait for such a block if it has a range.

**Cost.** One more read before such a block, if it takes data.

**Tests.** `TestGatewayChecksBeforeABlockThatHasNoRequestID`, `TestNothingIsTakenBehindABlockWithoutAnIDThatBreaksOff`.
