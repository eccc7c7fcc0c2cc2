# A resent read of an unknown script stops only the backups

**Found by** a tester of the core (a model), by reading.

**How it showed.** `ONCE id EVALSHA_RO` of a script that was not loaded came as a resend, as it does through a gateway when the primary dies. From then on the backups skipped every write of the partition, while the primary acknowledged them and status said `HEALTHY`. The next failover or move lost them all. Release 0.5.0 has this bug, and 0.4.0 does not.

**Cause.** A refused resend stops its partition at every replica. The replica that answers then runs a refused read a second time, in case its reply can be streamed. That run was refused too, and its rollback took the stop back, there alone.

**Fix.** The second run is no part of the entry (`exec/engine/rereads.go`). It can't roll back or stop the partition, and if it meets a lock or lacks an answer, the stored reply stands. Skipping it only for an unknown script would have left the other ways for it to change the entry.

**Cost.** None.

**Test.** `TestRefusedResendOfAReadStopsEveryReplicaAlike`.
