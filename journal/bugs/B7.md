# B7: after a restore, a retry was acknowledged for a write that the restore had undone

**Found by** a tester: a backup, a purchase, `FLUSHALL`, a restore into the same cluster, and the purchase's retry.

**Cause and fix.** The first batch deleted a partition's keys and kept its request IDs. Since 1f9671a it starts a new table, from feature level 2 on.
[backup.md](../backup.md#request-ids-of-writes-that-a-restore-undoes) has the choices. Every partition gets that batch, also one for which the backup has nothing.

**Tests.** `TestRestoreKeepsOnlyTheBackupsRequestIDs`, and `TestRestoreForgetsTheIDsOfWritesThatItUndoes`, which also replays the old outcome.
