# N15: a blocking pop never leaves a silent node

**Found by** the review of c65b260. Workers stayed with a frozen primary long after its failover.

**Cause.** Blocking commands had no timeout at all.

**Fix.** A wait [checks its server](../adapter-calls.md) every 5 s, and ends an attempt whose reply is 5 s late. redis-py does the same for any command to a gateway without `socket_timeout`.

**Cost.** A client with a long wait opens one short connection to that server every 5 s.

**Test.** `TestRules`: "without a timeout", "with a timeout".
