# N21: an adapter's FLUSHALL runs twice

**Found by** a tester of the clients. A delayed first attempt wiped a key that was written after the call had returned `OK`.

**Cause.** Its requests to the partitions were repeated like reads. Through the gateway the library resent it.

**Fix.** A flush is a write without an ID, and ends in `UnknownError` once it is in doubt. The adapters and the Go client treat `SCRIPT FLUSH`, `ACL SETUSER` and `ACL DELUSER` so too.

**Test.** `TestRules`: "a flush".
