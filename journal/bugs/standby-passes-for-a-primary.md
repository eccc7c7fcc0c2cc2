# A standby answered every probe as a primary

**Found by** a tester who compared Tallow with Valkey (a model), on real processes.

**How it showed.** A cluster that refused every key said `master` to `ROLE`, `role:master` in `INFO` and `cluster_state:ok`. No load balancer could find the region that served.

**Cause.** Those answers were constants.

**Fix.** They, and `HELLO`, now go by the cluster's role. A gateway asks each node for its `ROLE` whenever that node's count of flushes changes, as it does with each role, and goes by the majority. `/readyz` still passes, or a standby's processes could not be rolled.

**Cost.** A cluster client that checks the state does not connect to a standby until it is promoted.

**Test.** `TestScriptsAndProbesFollowASwitch`.
