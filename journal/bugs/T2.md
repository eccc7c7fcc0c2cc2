# T2: a planned `FAILOVER` of the source picked the import

**Found by** the review of c65b260.

**How it showed.** With `import --follow` attached, `FAILOVER` made the live Valkey a replica of port 0. It took no write until somebody sent `FAILOVER ABORT`.

**Cause.** A primary hands over to the first replica whose acknowledged offset equals its own. The import acknowledged ten times a second, and a real replica once.

**Fix.** The import acknowledges one byte less than it has. `WAIT` still counts it, because the `GETACK` that `WAIT` sends lies behind the write. `SHUTDOWN` would wait ten seconds for that byte, so the import gives it while the source's `INFO` says that it is shutting down.

Acknowledging less often only makes the race rarer. Answering a `GETACK` exactly is unsafe too: an idle source could be failed over just after a `WAIT`.

**Cost.** If the import is the source's only replica, `FAILOVER` is not refused, and waits with writes paused until its `TIMEOUT` or `FAILOVER ABORT`. No replica can prevent that.

**Tests.** `TestFailoverOfTheSourceNeverPicksTheImport`, which also covers `WAIT` and `SHUTDOWN`.
