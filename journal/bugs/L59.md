# L59: a move made go-redis's messages fail

**Found by** a tester of [M30](M30.md), whose fix caused it.

**How it showed.** A stock `ClusterClient` pipelined `SET` and a message through 8 moves. `SPUBLISH` got `TRYAGAIN` 7 times, and `PUBLISH` to another slot 3 times. Release 0.3 gave no error.

**Cause.** go-redis follows a `MOVED` anywhere in a pipeline, but left that `TRYAGAIN` to its caller.

**Fix** (`conn/publish.go`). Every such message gets the write's own `MOVED`. That names the write's slot, so it spoils no table.

**Cost.** Behind writes that went to several nodes it is still `TRYAGAIN`, since the message could pass one of them.

**Tests.** `TestNoMessageIsSentBehindARedirectedWrite`, `TestAMessageFollowsRedirectsOnlyToOneNode`.

**What remains.** As in 0.3, that client's `PUBLISH` is often heard before its write, far more often than partitions move. It seems to send the two to different nodes. The adapter keeps the order.
