# T30: an import did not notice Sentinel's failover

**Found by** a tester of the operator's tools, at 26c1c9ec.

**How it showed.** After `SENTINEL FAILOVER` the game wrote to the new master, and a cutover exited with 0 without those writes. If the old master died, the import failed after a minute.

**Cause.** Outside a cluster the import knew only `--from`. Sentinel demotes the old master seconds after it promotes the new one, and until then that looks like a source at rest.

**Fix.** The import notes every replica and master that `INFO` names (`importer/relatives.go`). A cutover waits while one of them is the master of another history. After a break it turns to the master that continues its own.
Sentinel's hellos move the old master's offset past the fork, so the new one offers only a snapshot. That is accepted if no write came after the fork. Otherwise the import fails as before, since Tallow may have that write's only copy.

Reading the hellos was rejected: they come after the switch, and not at all from a dead master. Asking the Sentinels needs their password. Neither covers a failover by hand.

**Cost.** A replica that is detached during an import, and left running, blocks the cutover with a message. One that the importer can't reach gives only a warning, so a failover to it is still missed.

**Test.** `TestFollowThroughAFailoverOutsideACluster`.
