# M10: a blocked XREAD missed an entry that the next write removed

Found by the review of c65b260.

**How it showed.** Of two pipelined `XADD ... MAXLEN 1`, the reader got only the second.

**Cause.** Readers were woken after a whole batch of entries had been applied.

**Fix.** They run between two entries (`serveReaders`). A reader that must wait for the disk, a lock or memory for its reply can still be passed.

**Cost.** Entries on a stream with waiting readers are not applied as a run.

**Tests.** `TestBlockingPops`, "a reader gets an entry that the next write removes".
