# B33: go-redis counted a pipelined write twice when the pipeline's first command was refused

**Found by** a tester. **Narrowed, and open.** A pipeline had writes to two partitions of one node, and the first partition was paused. The call returned no error, and the second write had run twice.

**Cause.** If the first reply is `TRYAGAIN`, `CLUSTERDOWN` or `LOADING`, go-redis 9.24 resends every command, also those that it has seen succeed. Each reply was true, and the writes had no request ID.

**Fix** (`conn/resend.go`). go-redis gives its `LIB-NAME`, and its pipeline begins with the first command that comes while no reply is owed. If that is refused, and a later write without a request ID has run or may yet,
the reply is `UNKNOWN` and quotes the refusal. go-redis returns that to its caller, with each other command's true reply.

**Cost.** go-redis no longer retries such a pipeline by itself, even if its writes are all `SET`s. It still does if they were all refused or are under `ONCE`.

**Rejected.** Refusing all that follows, in every partition, is too late for what has run. Saying `UNKNOWN` to every client would take the retry from those that resend only the refused command.

**Still open** (`TestOpenBugNamelessGoRedisRepeatsAPipelineWhoseFirstCommandIsRefused`). With `DisableIdentity`, go-redis can't be told from those.

**Tests.** `TestGoRedisRepeatsNoWriteBehindARefusedFirstCommand`, `TestGoRedisMayRetryAPipelineThatIsSafeToRepeat`.
