# L62: BullMQ was told to use a new connection

**The mechanism is gone.** No connection owes or is closed for a refused command. Under [the contract](../contract.md), a refusal holds back only what had arrived when it left, or what `TALLOW PIPELINE` declares.

**Found by** a tester, before any release had it. **Fixed for a failover within the timeout, and open after any refusal.** Three runs of seven slow failovers gave 27 to 51 such errors each, and left 7 to 17 jobs active. c65b260 gave 38 other errors in six, and left none.

**Cause.** BullMQ's callers share a connection. Any script's reply counted as taken data that a hang-up would drop, so the others were refused after 1.5 s. BullMQ does not repeat a command byte for byte, so the refusal [stranded](F1.md) the connection.

**Fix** (`mayLoseTaken`). ioredis and node-redis keep the replies that they have read, so for them only an unsent one brings the deadline back.

**Cost.** Such a client waits for up to 4 s. With a shorter timeout it depends on [its resend being recognised](../resends.md).

**Still open.** After a refusal, the next writes to that partition get `TRYAGAIN`, however late they come, until the connection ends.
Closing it when idle, as [for redis-py](L38.md), would let a write pass the refusal: if ioredis had only stalled, it would resend the later write alone.

**Tests.** `TestTakenDataThatHasLeftEndsNoWaitOfAClientThatKeepsIt`, `TestOpenBugWriteAfterARefusalThatWasReadIsRefused`.
