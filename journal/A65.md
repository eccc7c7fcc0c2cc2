# A65: a node's orderly stop cut off a gateway's long reads

**Found by** a tester. redis-py pipelined `LPOP`, a range of a million elements and `INCR` through the gateway, and the list's primary got SIGTERM. The range broke off, so the gateway closed the connection
and redis-py sent the pipeline again: one job was lost, and the `INCR` counted twice.

**Cause.** The stop of [A48](A48.md) waited for no connection of Tallow's own client, since another replica has its replies. That is untrue of a read in pieces.

**Fix.** The node waits for such reads while their client asks for a piece at least every 60 s. It refuses to begin new ones, which their client sends again, so the wait ends (`conn/stop.go`).

**Cost.** A stop beside a long read lasts as long as that, and 2 s more. A node that is killed still breaks the read off, and only `ONCE` covers the writes around it.

**Test.** `TestStopOfANodeWaitsForARangeThatTheGatewayIsFetching`.
