# F1: a plain client's command can pass a refusal

**Found by** a review of the manual, which admitted it. **Narrowed, and open.**

**Cause.** A command that arrives after a refusal has left may have been sent before the client read that refusal, or may be its retry.

**Narrowed.** A refusal now stays until the client has sent nothing for 50 ms, or 250 ms at most (`conn/lull.go`). Whatever arrives meanwhile is known to be behind it, so no retry is refused by mistake.
That covers a pipeline in many writes, Nagle's delay and a full socket. It costs each `TRYAGAIN` up to 50 ms, and a connection that never pauses up to 250 ms of all its replies.
`MOVED` waits only for input that has arrived, since every move causes it, and what follows it runs only if the partition returns in that instant.

A pause also counts only once the kernel has sent the refusal, which it can't while a long reply before it is unread.

**Why the rest can't be fixed.** One client sends A, waits a second, sends B, and then reads. Another sends A, reads its refusal, drops it and sends B. The server sees the same bytes at the same times,
and must run the second's B, or a stock client's connection is refused for good. In the same way a pipeline that is fed slowly looks like many callers that never pause ([D32](D32.md)).

A tester showed another form: a command that comes after a refusal has left runs although one before it, which only followed that refusal, has yet to get its own.
Counting each follower as a refusal would keep a connection that never pauses refused for good.

| tried or considered | why it fails |
| --- | --- |
| Telling a read from TCP | The kernel acknowledges in both cases. Measured on Linux, the window that the client advertised was 65,536 whether or not it had read four refusals |
| A refusal too long for the client's socket | It would prove a read, but takes megabytes for each refusal, most of all in an overload |
| Refusing until the same command comes again | A client that gives up on it is refused for good, and so is the next user of a pooled connection |
| Closing the connection | Stock clients then resend whole pipelines, which counts writes twice, and in an overload they all reconnect |
| A longer pause | It moves the gap, and delays every refusal by as much. Stock clients resend after 5 s, of which a held request takes 4 |

`TALLOW AFTER` and the Go client have no gap.

An [adapter](../adapters.md) closes the gap with `TALLOW PIPELINE`, which any plain client may send.

**Tests.** `TestRefusalWaitsForThePipelineToPause`, `TestPauseDoesNotLetAWritePassARefusalThatIsUndelivered`, and `TestOpenBugCommandPassesARefusalThatItsClientHasNotRead`.

A pause in the middle of a request never counts, except that it did while an oversized one was being read past. A busy machine showed that (`TestPauseWithinARefusedRequestLetsNoWritePassIt`).
