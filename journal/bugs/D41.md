# D41: pipelined reads and deletes were refused on a low disk

**Found by** a tester, and by the comparison with Valkey, as soon as it had its low-disk fault back ([F11](F11.md)). Through the gateway or a Go stream, `LLEN` with a write behind it got
`OOM ... reads and deletes still work`, and the `DEL` behind it was refused too. Release 0.1.0 does not have this.

**Cause.** The Go client puts a brief read that a write follows under a request ID. Since c4de80e a low disk refused every read under an ID, since its reply is stored.

**Fix.** One brief read is admitted. Its record is as small as that of a delete, and ages out as fast. Reads of data and blocks of reads under an ID are still refused.
Admission is decided before the log, so replay is unchanged.

So is the block of `EXISTS` and `ECHO` with which the gateway claims the ID of a `DEL` across slots.

**Rejected.** The client could send the read again without its ID, but not once an earlier attempt is in doubt, and older clients would keep the fault.

**Cost.** None.

**Tests.** `TestFullDiskRefusesOnlyGrowth`, and `TestNearlyFullDisksRefuseGrowth` on real processes.
