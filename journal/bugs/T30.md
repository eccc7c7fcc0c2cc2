# T30: an import did not notice Sentinel's failover

**Found by** a tester of the operator's tools, at 26c1c9ec.

**How it showed.** After `SENTINEL FAILOVER` the game wrote to the new master, and a cutover exited with 0 without those writes. If the old master died, the import failed after a minute.

**Cause.** Outside a cluster the import knew only `--from`. Sentinel demotes the old master seconds after it promotes the new one, and until then that looks like a source at rest.

**Fix.** The import notes every replica and master that `INFO` names (`importer/relatives.go`). A cutover waits while one of them is the master of another history. After a break it turns to the master that continues its own.
Sentinel's hellos move the old master's offset past the fork, so the new one offers only a snapshot. That is accepted if no write came after the fork. Otherwise the import fails as before, since Tallow may have that write's only copy.

Reading the hellos was rejected: they come after the switch, and not at all from a dead master. Asking the Sentinels needs their password. Neither covers a failover by hand.

**Cost.** A replica that is detached during an import, and left running, blocks the cutover with a message.

**Test.** `TestFollowThroughAFailoverOutsideACluster`.

## A server out of the importer's reach

One that could not be asked gave only a warning, so a failover to it still ended with 0. A first fix excused a replica that some server had just heard from, and any former master.
That missed a failover to such a master, or to a replica behind the excused one. The replicas were also asked only at the cutover, when a promoted replica of theirs was no longer listed, and that gave no warning at all.

Now the import asks all servers that any of them names: at its start, every 5 s and at the cutover. If one does not answer at the cutover, it finishes and exits with an error.
The only exception is a master whose successor the import follows, until it returns as a replica. Waiting was rejected, since a dead replica never answers.

**Cost.** A sound import gets that error too, if a replica has died or is on a private network. The message says how to check, and the import announces it at its start.

**Limit.** No server names one that left before the import began, or that was a replica's replica only between two rounds.

**Tests.** `TestCutoverFailsIfAReplicaOutOfReachHasLeft`, `TestCutoverFailsAfterAFailoverBehindAServerOutOfReach` and `TestCutoverWaitsAfterAFailoverToAReplicaOfAReplica`.
