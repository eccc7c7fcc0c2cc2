# T25: a failover in Tallow ended an `import --follow` that was emptying it

**Found by** one tester by reading, and shown by the next.

**How it showed.** A node was killed while the source ran `FLUSHALL`. The import ended with `UNKNOWN the write may or may not take effect`.

**Cause.** It passed on `FLUSHALL`, which has no request ID. Repeating it would be unsafe, since the first could still arrive after later writes.

**Fix.** It deletes the keys one by one under request IDs, as it already did for a master of a cluster.

**Cost.** Emptying Tallow takes a scan and a write for each key.

**Tests.** `TestFollowOutlastsALostAnswerAsItEmptiesTallow`.
