# One client's long reads made others' fail

Found by a tester. Release 0.1 did not have it.

**How it showed.** Behind 400 pipelined `LRANGE`s of one gateway client, others got `OOM` for a range of 1,500. So did 205 of 500 goroutines that shared a Go client.

**Cause.** A node set aside 256 long replies for a connection and refused the rest for good, though all callers share that connection. The gateway took a reply in pieces for an empty one, and so did not slow its client.

**Fix.** Replies that are set aside count in the node's budget by their memory, and no longer pause their connection. The bound is 4,096, beyond which the client tries again.
A client fetches 32 at a time, so the rest cost the node next to nothing. The gateway starts eight at a time for a connection that has had one.

**Test.** `TestManyLongReadsOnOneLinkAreAllServed`.
