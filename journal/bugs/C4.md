# C4: a deleted value was in later backups

**Found by** a tester (`deleted_profile_in_backup`). The gateway gives a block of `HGETALL` and `DEL` a request ID, and a backup has every ID's reply.

**First try.** The client drops a delivered reply of over 4 KiB. A profile is smaller, and a gateway can die before it drops anything.

**Fix.** A record is marked if its ID is one that the Go client made and its reply may hold data. A backup has `DROPPED` in place of such a reply, so the ID still never runs twice.
Dropping every such reply would have cost each `LPOP` a second entry in the log. Pipelined reads of data no longer get IDs at all ([A20](A20.md)).

**Cost.** After a restore, a retry under the ID from an `UnknownError` learns that the write ran, but not what it returned. The nodes' own disks keep the reply for `--id-retention`.

**Test.** `TestBackupHoldsNoDeletedValueInAStoredReply`.
