# A61: a pop was lost behind a long read that broke off

Found by a tester.

**How it showed.** A client pipelined two long ranges and a pop through the gateway, in three partitions. A crowd of 800 other readers overran one node's buffers, which dropped the second range. The connection closed, and the popped jobs were gone.

**Cause.** A plain connection ends when a streamed reply breaks off, as it also does if that read's node dies. Only writes to the read's own partition waited for its end.

**Fix.** A write that takes data waits for every earlier read of a range or a whole collection on its connection, in any partition, until that has its whole reply (`conn/fragile.go`). The crowd still closes that connection, and the jobs stay in their list.

**Cost.** In a pipeline, a pop behind such a read waits for one round trip, and so do the commands behind it in its partition. The first form of this fix caused [A63](A63.md).

**Deep pipelines.** Once 256 ranges have waited behind writes, later ones are not waited for until the connection has answered all, which a busy shared one may never have.
Waiting for all of them made deep pipelines time out, and lose their pops with no fault. If such a range turns out long and a pop has come behind it, its reply is gathered in the buffers before any is sent (`conn/gather.go`).
If it breaks off it gets `TRYAGAIN`, or `OOM` if it does not fit, and the connection goes on to deliver the pop. With no pop behind it yet, it is streamed, and later pops wait for it.

**Rejected.** Refusing the pop would refuse deep pipelines of short ranges. Filling a broken reply with errors would pass for a partial collection.

**Still open** (`TestOpenBugPopDeepInAPipelineIsLostBehindAHugeBlockThatBreaksOff`). A block that writes and starts with a keyless command can have a streamed reply too. If that does not fit in the buffers, it is streamed all the same, since it can't be asked for again.

**Tests.** `TestNothingIsTakenBehindAReplyThatBreaksOff`, `server/fragile_test.go`.
