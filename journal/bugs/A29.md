# A long reply expired while it waited behind another

Found by a tester. Release 0.1 did not have it.

**How it showed.** Through the gateway, `LRANGE a`, `LRANGE b`, `DEL b` were read steadily for 130 s. The connection then closed in the middle of `b`, which was gone.

**Cause.** A node dropped a long reply that was not asked for in two minutes. The gateway asks only for the first in its client's queue.

**Fix.** A node keeps a connection's long replies for as long as it hears from it, and a client that holds one sends a `PING` when it has been quiet for 20 s.

Two other ways lost a read with a removal pipelined behind it. The removal could overflow the read's own view of a sorted set, which now goes on from the disk ([A14](A14.md)).
And a reader that paused for 2 s under tight buffers was closed; with a write behind its read it now gets the full minute.

**At a node.** A node that died in mid-stream, or dropped a paused reader, still lost the rest of a read whose removal had run. A write now waits at the gate until the last piece is in the connection's output,
also at the gateway, and a stream that breaks off refuses it. So does one that spans partitions. A client that reads later sees its write run later.
Only a client that may be stuck in writing a long pipeline has the stream run ahead of it, by 64 MiB at most. What lies in those buffers or the kernel's is lost with the connection, like the reply of a pop.

**In the Go client.** A `Stream` likewise holds its writes until a read that is fetched in pieces has ended, and fails them if it breaks off (`client/unread.go`). A read that it gathers itself is sent again.

**Tests.** `TestWriteWaitsForTheEndOfAReadInPieces`, `TestWriteWaitsForTheWholeOfAStreamedRead`, `TestWriteDoesNotRunBehindAStreamThatBreaksOff`, `TestClientThatWritesAllBeforeItReadsGetsPastAStreamedRead`,
`TestLongReplyLastsForAsLongAsItsClientIsHeardFrom`, `TestLongReplyThatWaitsForItsCallerIsKeptAlive`, `TestRangeOutlastsWhateverHappensToItsSortedSet`, `TestSlowReaderOfWhatAWriteTookOutlastsOtherSlowReaders`.
