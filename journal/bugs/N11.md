# N11: derived clients send no ID

**Found by** the review of c65b260. One event counted twice through `client()` and `createPool()`.

**Cause.** They were not adapted, nor were the nodes' clients of ioredis and redis-py.

**Fix.** They are. go-redis's full-duplex `AutoPipeliner` writes before any hook runs, so the adapter refuses its commands through the client's `Limiter`. Taking away the pipeline pool would have made go-redis fall back to half duplex, but every other program would have lost that pool.

**Cost.** A program with `FullDuplex` must turn it off.

**Test.** `TestRules`: "a client that the adapted one makes". `TestHooks`: "a full-duplex AutoPipeliner sends nothing".
