# A20: a write ran behind a refused read

**Found by** a tester (`write_passes_refused_read`): `LRANGE` or `GET` got `CLUSTERDOWN` or `OOM`, and the `DEL` pipelined behind it gave 1.

**Cause.** The write was logged while the read could still be refused: for want of a confirmation, or later still, for want of room for its reply, at the node or at the gateway.

**Fix.** A write waits at its connection until the earlier reads of its partition have their final reply (`conn/gate.go`, shared by node and gateway). A refusal for room then refuses what is behind it.
A brief read, such as a rank or a length, needs no room and holds up nothing. If it expires with a write logged behind it, both get `UNKNOWN` (`replica/order.go`), and so it is for a pinned read of the Go client.

**Rejected.**

- Making every write wait for every read would limit a connection that pipelines `ZINCRBY` and `ZREVRANK` to one pair a commit.
- Letting every read share the write's fate leaves `LRANGE`, `DEL` deleting unread under `UNKNOWN`, and a reply that can't be refused for room has no bound on memory.

**Cost.** One connection that alternates `GET` and `SET` in one partition makes one pair a commit, as the gateway did in 0.1.0: at a node 3,200 commands a second against 82,000 in 0.1.0, in one run. With `STRLEN` for `GET` it is 107,000 against 98,000. The Go client no longer pins reads of data, so
[that gain](../gateway-path.md) is gone, and with it the stored copies of what they read. Other partitions of the same pipeline don't wait.

**Tests.** `server/order_test.go`, `TestRequestsBehindAnExpiredOneEndWithIt`, `client/giveup_test.go`, and `TestMemoryIsBounded` at the gateway.
