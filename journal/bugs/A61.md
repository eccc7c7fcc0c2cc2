# A61: a pop was lost behind a long read that broke off

Found by a tester.

**How it showed.** A client pipelined two long ranges and a pop through the gateway, in three partitions. A crowd of 800 other readers overran one node's buffers, which dropped the second range. The connection closed, and the popped jobs were gone.

**Cause.** A plain connection ends when a streamed reply breaks off, as it also does if that read's node dies. Only writes to the read's own partition waited for its end.

**Fix.** A write that takes data waits for every earlier read of a range or a whole collection on its connection, in any partition, until that has its whole reply (`conn/fragile.go`). The crowd still closes that connection, and the jobs stay in their list.

**Cost.** In a pipeline, a pop behind such a read waits for one round trip, and so do the commands behind it in its partition. The first form of this fix caused [A63](A63.md).

**Deep pipelines.** Once 256 ranges have waited behind writes, later ones are not waited for until the connection has answered all, which a busy shared one may never have.
Waiting for all of them made deep pipelines time out, and lose their pops with no fault.
Such a range is now made safe when its turn to be sent comes, if it has turned out long (`conn/gather.go`). If no pop has passed it, later ones wait for it after all.
Otherwise it is gathered whole first. If it breaks off, or the buffers are half full, the read is refused, and the pop's reply follows.

**Rejected.** Refusing the pop would refuse deep pipelines of short ranges. Filling a broken reply with errors would pass for a partial collection.

**Tried and undone** (c02c265). Such a range was gathered whole in the buffers before any of it was sent, so that a break cost only its own reply.
A tester then had 44 of 100 healthy readers of 30 MB refused with `OOM`, at over twice the memory, and a `DEL` behind a gathered range ran before its client had read any of it. The old bug needs a fault, and those needed none.
The present fix gathers only a range that a pop has really passed, stops at half the buffers, and still sends it at its reader's pace. What is left of that cost is `OOM` for such a range on a crowded server, which loses nothing.

**Tests.** `TestNothingIsTakenBehindAReplyThatBreaksOff`, `server/fragile_test.go`.
