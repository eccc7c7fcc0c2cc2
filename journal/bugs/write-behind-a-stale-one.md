# A write ran behind one that an overload had refused as stale

**How it showed.** In an overload an edge answered a pipeline's third and fourth commands with `TRYAGAIN`, and ran the fifth. All were updates of one board with request IDs. So each counted once, but the retries came after the fifth, against the contract's rule 4.
[The last check](../final-check.md#the-fourth-check) met this once in a million attempts. No release had it.

**Cause.** The updates had waited behind a read. When that returned, the pipeline let them all go in one step, and the gateway asked of each whether it had waited too long. That depends on how many requests are under way, and each refusal lowers the number. So the answer could change in mid-queue.
The pipeline heard of the refusals only in its worker's next turn. A command that was dispatched before then could pass them too.

**Fix.** The pipeline itself asks, before it lets a command go (`advance` in `pipeline/order.go`). A stale one keeps the front of its queue until its refusal has returned, and that refuses the rest.
The Go client's commands at an edge are no longer refused as stale, since nothing would have stopped the rest of their run.

**Test.** `calls.TestNoWritePassesOneThatIsRefusedAsStale`. Apart from that, 900 connections sent pipelines of slow scripts and writes to a gateway with one processor, in three runs of 15 s for each build, in turn:

| | pipelines with a refusal | with a write that ran behind it |
| --- | --- | --- |
| before | 13,445, 14,654 and 13,128 | 6, 4 and 6 |
| after | 10,750, 15,144 and 14,420 | none |
