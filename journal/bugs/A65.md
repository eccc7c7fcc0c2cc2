# A65: a node's orderly stop cut off a gateway's long reads

**Found by** a tester. redis-py pipelined `LPOP`, a range of a million elements and `INCR` through the gateway, and the list's primary got SIGTERM. The range broke off, so the gateway closed the connection
and redis-py sent the pipeline again: one job was lost, and the `INCR` counted twice.

**Cause.** The stop of [A48](A48.md) waited for no connection of Tallow's own client, since another replica has its replies. That is untrue of a read in pieces.

**Fix.** The node waits for every long reply that it has set aside. It refuses to begin new long reads, which their client sends again, so the wait ends (`conn/stop.go`).

**Guessed wrong.** That a write's reply needs no wait: a block that starts with a keyless command has no request ID. And that a reply which nobody has asked for in 60 s is neglected: it may be waiting for its turn.

**Cost.** A stop beside a long read lasts as long as that, and 2 s more. A node that is killed still breaks the read off, and only `ONCE` covers the writes around it.

**Tests.** `TestStopOfANodeWaitsForARangeThatTheGatewayIsFetching`, `TestStopOfANodeWaitsForWhatABlockHasTaken`.
