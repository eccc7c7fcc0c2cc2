# A Go stream's write passed a blocking pop that had no need to wait

**Found by** a tester of the clients (a model).

**How it showed.** Of 100 streams with `RPUSH`, `BLPOP` and `DEL` of one list, 82 ran the `DEL` before the pop.

**Cause.** A blocking command left its place before its first round, since it may be waiting for a later request of its own stream.

**Fix.** It first looks at its keys without waiting, and leaves its place only if it has found nothing.

**Cost.** A round trip for one that then waits.

**Test.** `TestStreamPassesABlockingPopOnlyOnceThatHasFoundNothing`.
