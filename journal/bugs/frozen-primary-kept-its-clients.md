# A primary on a frozen file system kept its clients

**Never released.** It came with [commits by asynchronous I/O](../one-write.md).

**How it showed.** With a primary's file system under `fsfreeze` for 17 s, the failover came as usual. But clients of that node got no reply until the thaw, not even to `CLUSTER SLOTS`, and a gateway's waited 2 to 3 s. With 0.4.0, a read got `MOVED` 0.6 s after the freeze.

**Cause.** `io_submit` waits for a frozen file system even with `RWF_NOWAIT`, and the core called it. The heartbeat timer spoke for the core to its peers, but nothing could answer clients or take the new map.

**Fix.** Commits are made on threads of their own, so the core never starts a write.

**Also tried**, keeping asynchronous I/O: the core numbered each `io_submit` in an atomic word, and the heartbeat timer cleared that word and ran the loop on a new goroutine. The old one ended when its call returned. That gave 0.4.0's times too, but was not needed once the threads were chosen for a quicker failover.

**Test.** `TestPrimaryOnAFrozenFileSystemIsReplacedAndNamed` now wants `MOVED` from the frozen node.
