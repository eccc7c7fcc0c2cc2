# U18: a gateway whose lease had lapsed gave up too soon

**Found by** a tester of [S7](S7.md). With a gateway cut from the nodes for 5 s, logins, reads and `ONCE` writes got `CLUSTERDOWN` where 0.3 served them. `BLPOP q 0` failed after 1.5 s, where 0.3 waited out the cut.

**Cause.** Every command waited for the users only as long as a plain write may.

**Fix.** Each waits as long as it would for a partition: the request timeout, or a blocking command's own. A plain write that has spent its shorter time behind such a command is refused, even if the lease is back.
Each node's failure also replaced the users' snapshot, and so had every connection reviewed. That now happens twice a second at most.

**Cost.** A login still fails once the gateway has heard no node for 7 s. In 0.3 it succeeded, and the first command failed. Admitting it would undo [S7](S7.md). ioredis, node-redis and redis-py, connected during an outage of 20 s, all served again as soon as with 0.3. But a `BLPOP` on a new connection of ioredis or redis-py gets the error, where it used to wait.

**Test.** `TestOnlyPlainWritesAreRefusedEarlyInDoubt`.
