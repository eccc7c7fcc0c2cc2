# T30: an import did not notice Sentinel's failover

**Found by** a tester of the operator's tools, at 26c1c9ec.

**How it showed.** After `SENTINEL FAILOVER` the game wrote to the new master, and a cutover exited with 0 without those writes. If the old master died, the import failed after a minute.

**Cause.** Outside a cluster the import knew only `--from`. Sentinel demotes the old master seconds after it promotes the new one, and until then that looks like a source at rest.

**Fix.** The import notes every replica and master that `INFO` names (`importer/relatives.go`). A cutover waits while one of them is the master of another history. After a break it turns to the master that continues its own.
Sentinel's hellos move the old master's offset past the fork, so the new one offers only a snapshot. That is accepted if no write came after the fork. Otherwise the import fails as before, since Tallow may have that write's only copy.

Reading the hellos was rejected: they come after the switch, and not at all from a dead master. Asking the Sentinels needs their password. Neither covers a failover by hand.

**Cost.** A replica that is detached during an import, and left running, blocks the cutover with a message.

**Test.** `TestFollowThroughAFailoverOutsideACluster`.

## A replica out of the importer's reach

One that could not be asked gave only a warning, so a failover to it still ended with 0. Now the import finishes and exits with an error, unless some server has heard from that replica within 5 s.

Failing for every server that can't be asked was rejected: replicas on a private network, or a master that died, would fail sound imports. Waiting was too, since a dead replica never answers.

**Cost.** A replica that dies during an import gives that error too. The copy is then good, as the message says.

**What remains: open.** There is only a warning if the promoted server is known only to one that can't be asked, if it has had replicas of its own, or if it was cut off under 5 s before the cutover.

**Tests.** `TestCutoverFailsIfAReplicaOutOfReachHasLeft` and `TestOpenBugCutoverMissesAFailoverBehindAServerOutOfReach`.
