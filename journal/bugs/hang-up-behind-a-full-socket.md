# A hang-up was hidden behind input that did not fit in the socket

**Found by** a tester who used the system from outside (a model).

**How it showed.** A client sent 200 KB behind a `BRPOP`, and closed. Seconds later it took a job, and its old writes replaced newer data. A gateway that woke from a pause did the same with a pipeline of 150 KB.

**Cause.** TCP delivers a hang-up behind all the client's bytes. A connection that was held up stopped reading, and took the silence of a full socket for a client that was still there.

**Fix.** A full socket is [no sign of a client](../old-writes.md). A connection that stands still reads ahead, and an old plain write is not dispatched until there is a sign. Without the memory to look, it is refused.

**Cost.** A stalled connection holds up to 64 MiB of input, within its share of the buffers. Past that, the wait or old writes of a client that has stayed [get an error](bulk-load-is-refused.md).

**Test.** `TestHangUpBehindUnreadInputIsNoticed`, `TestOldWriteIsGivenUpIfThereIsNoRoomToLookForItsClient` and `TestPausedGatewayStartsNoOldWriteBehindAFullSocket`.
