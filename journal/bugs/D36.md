# D36: on a full disk, `GETEX` through the gateway ended all three replicas

**Found by** a tester. Each reply was stored under the gateway's request ID. After 26,000 reads of 4,000 bytes the nodes exited, and again at each start.

**Cause.** A full disk refused calls that add data, and reads under an ID. `GETEX` is neither, and nor is a block such as `HGETALL` and `EXPIRE`.

**Fix.** Once half of the space that is kept for deleting has gone, any call under an ID that reads more than 128 bytes gets `OOM`. Pops and deletes go on. Refusing sooner would stop a block that reads a list and deletes it.

**Test.** `TestDiskThatIsRunningOutStoresNoCopiesOfItsData`.
