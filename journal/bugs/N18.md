# N18: small differences from the bare libraries

**Found by** the review of c65b260. An asyncio cluster pipeline lacked `mset_nonatomic` and did not split `delete`. Some errors had another class. An ioredis write just before `disconnect()` was dropped.

**Cause.** The adapters used the plain pipeline in cluster mode, made errors of their own, and sent only at the next tick.

**Fix.** That pipeline splits as redis-py's does. A command across slots raises a `RedisClusterException`, and an aborted one of node-redis an `AbortError`. `disconnect()` waits up to 2 s for earlier writes, and ends a wait with a null.
node-redis's `destroy()` still gives `ClientClosedError`, or `UnknownError` for a write that has left, in place of `DisconnectsClientError`.

**Test.** `TestRules`: "a write just before a disconnection". `TestAdapters` compares redis-py with the bare library.
