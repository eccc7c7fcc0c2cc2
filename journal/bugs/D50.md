# D50: on a full disk, a flood of `EXPIRE` ended all three replicas

Found by a review of [D36](D36.md). Through the gateway, 3.8 million `EXPIRE`s and `DEL`s of absent keys took the last of three disks of 300 MiB in 40 s.

**Cause.** A full disk admits writes that add no data, but each stores a request ID for the retention.

**Fix.** Once half of the space that is kept for deleting has gone, a primary admits one ID for each 128 bytes that are left, and at least 2,000, in each retention (`exec/engine/idquota.go`).
A delete or pop of a key that exists is not counted, since the data bounds those. Other removals from such a key, and brief reads, have a ration of their own.
The same flood now gets `OOM` with 19 MiB free, and deleting keys ends the shortage.

A tester then filled the disks with removals that name a key and remove nothing: a failing `IFVERSION`, a frozen key, `LPOP k 0`. Those are now rationed too, and so are pops of the wrong type.

**Cost.** None with room. Past its ration, a call such as `HDEL` gets `OOM` until space comes free or the retention passes.

**Rejected.** Refusing every call that may free nothing would fail plain deletes as soon as another program fills the disk. Answering one without storing its ID would let a delayed attempt run later.

**Test.** `TestDiskThatIsRunningOutRationsRequestIDs`.
