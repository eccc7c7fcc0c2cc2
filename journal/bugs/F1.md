# F1: a plain client's write passed a refused command

**The mechanism is gone.** No connection owes or is closed for a refused command. Under [the contract](../contract.md), a refusal holds back only what had arrived when it left, or what `TALLOW PIPELINE` declares.

**Found by** a review of the manual, and shown by the review of c65b260. **Fixed, but for the forms under "What remains".**

**Cause.** A refusal stayed at the server until the client had paused for 50 ms (`conn/lull.go`), and whatever came later was taken for a retry. No pause shows that a client has read anything.

**Fix** (`conn/owed.go`). The connection keeps a hash of each command that got `TRYAGAIN`, `CLUSTERDOWN`, `LOADING` or `UNKNOWN`, by partition. Sent again in order, they run. Any other write there is refused, however late it comes.
So is a `PUBLISH`, and at a gateway a push to any partition. A block under a later `WATCH` clears the list, since it was made from later replies.

A client that gives up on a command would be refused for good, so its connection is then closed (`conn/stranded.go`). go-redis and redis-py resend a pipeline that is cut short.
So the connection refuses all writes, and ends behind its last reply: after 250 ms of silence, as when a gateway stops, or else once its last write is 6 s old. ioredis and node-redis resend nothing that was answered, and need not wait.
One that holds watches stays for 60 s, since its block could come unguarded on the next.

| tried or considered | why not |
| --- | --- |
| Telling a read from TCP | The kernel acknowledges in both cases. On Linux, the client's window was 65,536 whether or not it had read four refusals |
| A refusal too long for the client's socket | It takes megabytes for each refusal |
| A longer pause | It only moves the gap |
| Closing after every refusal, with no timer at all | The manual says to send the command again, and programs do so on the same connection. In an overload, each refusal would cost up to 6 s of writes and a new connection |

**Cost.** A hash for each plain command. A client that drops a refused command, or repeats it on another connection of its pool, gets one more `TRYAGAIN` at its next write to that partition, perhaps much later, and must connect again.
If it never pauses, all its writes are refused for up to 6 s. See [L37](L37.md) for a client that stalls twice within a pipeline, and [L38](L38.md) for pools.

**What remains.** In these forms only the pause protects a pipeline, so the timer stays. `TALLOW PIPELINE`, the adapters and the Go client have none of them.

| what runs behind the refusal | why it is let |
| --- | --- |
| The very same command, and then its followers | It is the retry that the manual asks for, byte for byte |
| `ZINCRBY` or `ZINCRTIE` behind others, or behind reads | The scores end the same, and a hot board's overload would otherwise close every connection |
| A read | It changes nothing |
| Anything behind `MOVED`, if the partition comes to that node within the pause | The retry goes to another node, so every partition that moved back would cost each client an error |
| Anything behind a refusal for size | The command is never sent again as it was |

The first form can't be told from a retry by any server: a client that has read the refusal sends the same bytes at the same times. Closing it means refusing every retry on the same connection, which the released manual asks for.

A second reader attacked that argument, by reasoning alone. It holds for the first form:

- Over TLS 1.3, a key update sent ahead of the refusal would show that the client has read that far. But it does nothing for plain TCP, and a client that reads while it writes would answer in mid-pipeline.
- Running the repeat and refusing only its followers also refuses a correct resend of the whole pipeline's rest, or the client's next write.
- Ending the connection at every refusal does close it, at the cost given above.

It does not cover the other four rows. A server can tell those from retries, and they stay open for what closing them would cost. The second is also not quite harmless: the replies differ, and sums of fractions depend on their order.

**Tests.** `server/owed_test.go`, and `TestOpenBugRepeatOfARefusedCommandPassesForItsRetry`.
