# A69: `MSETEX` ran while the cluster had no time, and its keys vanished

**Found by** a tester. After an outage of 35 s, half of the machines were back, too few to agree on the time. `MSETEX ... EX 30` was acknowledged, and its key was gone 5 s later. A lock went to a second client.

**Cause.** The rule of [A2](A2.md) holds back the commands that are marked as setting an expiry, and `MSETEX` was not. Its 30 s counted from the partition's last entry.

**Fix.** It is marked, and a test checks every command whose syntax takes a time.

**Seen too.** In that state a request ID that is dated far ahead is not refused, since nothing can judge it. It still takes effect once.

**Tests.** `TestOnlyCallsThatInvolveExpiryNeedTheTime`, `TestEveryCommandThatTakesATimeIsMarkedAsSettingAnExpiry`.
