# B33: go-redis counts a pipelined write twice when the pipeline's first command is refused

**Found by** a tester. A pipeline had writes to two partitions of one node, and the first partition was paused. The call returned no error, and the second write had run twice.

**Cause.** If the first reply is `TRYAGAIN` or `CLUSTERDOWN`, go-redis 9.24 resends every command, also those that it has seen succeed. Each reply was true, and the writes had no request ID.

**No change to the server.** It can't tell where a client's pipeline begins. Refusing all that follows, in every partition, would let one stuck partition stop a shared connection.
Saying `UNKNOWN` of a refusal would take the retry from every other client. The manual had this only for the gateway under overload, and now has it with the recipes.

**Test.** `TestOpenBugGoRedisRepeatsAPipelineWhoseFirstCommandIsRefused`.
