# Q3: an adapter's blocking pop can end in doubt though it has taken nothing

**Open.** After a lost connection, an adapter repeats a blocking pop under the same request ID, since the first attempt may have taken an element.
If it then waits for longer than `--id-retention`, it gets `IDEXPIRED`, and reports `UNKNOWN`. The element that woke it stays in its key.

**A fix, not built.** The Go client [waits in rounds](../blocking-pops.md), and ends a doubt by having a reply stored before it takes a new ID. Each adapter would have to do the same.

**Test.** `TestOpenBugAWaitInDoubtOutlastsItsRequestID`.
