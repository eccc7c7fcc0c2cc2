# B33: go-redis counted a pipelined write twice when the pipeline's first command was refused

**Found by** a tester. A pipeline had writes to two partitions of one node, and the first partition was paused. The call returned no error, and the second write had run twice.

**Cause.** If the first reply is `TRYAGAIN`, `CLUSTERDOWN` or `LOADING`, go-redis 9.24 resends every command, also those that it has seen succeed. Each reply was true, and the writes had no request ID.

**Fix** (`conn/resend.go`). A pipeline begins with the first command that comes while no reply is owed. If that is refused, and a later write without a request ID has run or may yet,
the reply is `UNKNOWN` and quotes the refusal. go-redis returns that to its caller, with each other command's true reply.

**Cost.** No client retries such a command by itself, even if the writes are all `SET`s. They still do if they were all refused or are under `ONCE`.

**Rejected.** Refusing all that follows, in every partition, is too late for what has run.

**The first fix** applied only to a client whose `LIB-NAME` was go-redis, to leave the others their retry. With `DisableIdentity` it can't be told from those, so there is now [one rule for all](../plain-write-deadline.md).

**Tests.** `TestGoRedisRepeatsNoWriteBehindARefusedFirstCommand`, `TestGoRedisMayRetryAPipelineThatIsSafeToRepeat`.
