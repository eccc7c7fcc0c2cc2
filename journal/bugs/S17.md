# S17: a gateway sent a pipeline's messages one at a time

**Found by** a tester of [M33](M33.md), whose fix caused it.

**How it showed.** Four pipelines of 50,000 `PUBLISH`es, two of them at a gateway, had not ended after 100 s. Release 0.3 took 4 s.

**Cause.** A gateway holds a command back behind started calls while the connection has no stream for its protocol. A mere publisher never gets one, and its messages had become started calls.

**Fix** (`gateway/handler.go`). That rule spares messages, and connections that have used no stream. It costs nothing.

**Test.** `TestAConnectionThatOnlyPublishesIsPipelined`.
