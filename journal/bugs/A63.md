# A63: the fix of A61 ran pipelines one pair at a time

Found by a tester.

**How it showed.** With no fault, 20,000 pairs of `HGET` and `LPOP` outlasted go-redis's 5 s, and its resends lost 45,171 jobs. In an outage, a pipeline with a read and a pop waited 4 s for each, so go-redis counted its `INCR` twice.

**Cause.** [A61](A61.md) paused the whole connection at a pop, for any read of a collection, and then gave the pop its full time.

**Fix** (`conn/fragile.go`). A pop waits only for ranges and whole collections, since no other read is streamed. It waits at its partition's gate, so commands to other partitions go on.
If that read is refused, so is all behind it. Otherwise the wait counts towards the pop's 4 s, of which it keeps 0.5 s at least. Time that a client takes to read a stream does not count.

**Cost.** A pop behind a range waits for that range's round trip. If later ranges go to the pop's partition they wait too, and each such range may cost a commit.
20,000 pairs over 16 partitions still outlasted go-redis, so only 256 of those are waited for in one pipeline. [A61](A61.md) has the rule for the rest.

**A second tester** found two more regressions, both fixed. The time that a range spent at its own gate was left out of the pop's, so a pipeline could still wait twice.
And a write that came after one partition's refusal ran behind writes that were only then refused at their gate. Such a refusal now covers what arrived before it.

**A third tester** found that a streamed range made the pop forget all of its wait. The connection's clock now stops only while a stream is being sent. All this counting has since given way to [one deadline for the pipeline](../plain-write-deadline.md).

**Rejected.** Always running the pop at once, and gathering a long reply before its first byte is sent. That needs memory or disk without a bound at the gateway.

**Tests.** `server/fragile_test.go`, `server/deadline_test.go`.
