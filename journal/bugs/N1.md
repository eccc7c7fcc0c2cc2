# N1: a pipeline deletes what it has failed to read

**Found by** the review of c65b260. With a full pool, the `LRANGE` of a pipeline failed and its `DEL` ran.

**Cause.** A long read ends a round, and each round takes a connection anew. Only a refusal for size stopped the next round.

**Fix.** Whatever is given up records how far it [stops later requests](../adapter-calls.md), and one sweep applies that. Once a call has had a connection, a full pool only delays it, since the bare library would have kept that connection.

**Test.** `TestRules`: "nothing runs behind a read that could not be made". `TestSessions` fills the pool.
