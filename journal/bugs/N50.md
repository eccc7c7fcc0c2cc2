# N50: a resent block had lost its watch

**Found by** a tester. A watched block got `CLUSTERDOWN` through the adapters for go-redis, ioredis and node-redis. Sent again, as the table of errors advises, it committed over a key that had changed meanwhile. The bare libraries don't commit it.

**Cause.** A block used up its guards as it was sent, and they were kept only for an `UnknownError`.

**Fix.** A block that a fault has kept from running leaves its guards to the client's next block with the same first key, unless that has a `WATCH` of its own (`endBlock`, `Watches.noteUnused`). redis-py needs nothing, since it resets a pipeline after any error, with or without the adapter.

The first fix gave them to any next block, and after limits too. Its tester showed that one partition's outage then stopped all of a client's blocks, and that a stranger's block was dropped after an `OOM`.

**Cost.** If the caller drops the block and sends no `UNWATCH`, a later block on that key can meet one needless conflict, as on a bare connection.

**Tests.** `TestRules`, "a watched block that has not run keeps its watch" and "a watch ends with a block that a limit has stopped".
