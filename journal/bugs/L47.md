# L47: a distant backup that had been passed once stayed passed under load

**Found by** the test of [the wait for every backup](../whole-set.md), by reading. With unbroken writes, commits never again waited for a backup 40 ms away.
Only a test with a driven clock shows it. On real processes, pauses in the load let the backup catch up.

**Cause.** A lag is measured from one goal to the next, so it is seen to swing between one and two times its true size. Held against 50 ms, it ended each wait before the backup had caught up.

**Fix.** It is held against twice that. The usual round and the wait itself keep their limit of 50 ms.

**Cost.** Such a backup now sets the latency of a busy partition, as it was meant to.

**Test.** `TestDistantBackupIsWaitedForAgainUnderLoad`.
