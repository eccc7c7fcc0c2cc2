# N53: a long Go pipeline timed out on a healthy cluster

**Found by** the tester of [N47](N47.md)'s fix. A `Pipeline` of 20,000 pairs of `SET` and `RPUSH` failed after 10 s, near pair 1,200. So had one that alternates `GET` and `SET`, even before that fix.

**Cause.** Such a pipeline takes a commit for each pair, and each request's timeout ran from the pipeline's start.

**Fix** (`partitionQueue.remove`). A pipeline's request starts its time anew when the one before it is answered, as a gateway's does. The tester then found the same fault in a read or pop that waits in several partitions for its turn, and in a message that waits for a script's. Their waits no longer count.

The same tester found two more things that were dated from the pipeline's start. A pop at its end had used up its timeout, and now waits from its turn. A write's ID could be older than the retention, and is now renewed as it is first sent.

**Left as it is.** A `Stream` keeps its timeout from the `Send`, since nothing else bounds its backlog. A context's deadline still bounds the whole pipeline. The changelog has the upgrade step for both.

**Tests.** `TestPipelineThatKeepsMovingDoesNotTimeOut`, `TestReadOfAnIdlePartitionOutwaitsItsPipeline`, `TestPopWaitsFromItsTurn` and `TestLongPipelineDatesAWriteAsItIsSent`. The message's wait has none.
