# M33: a pop beside a slow `PUBLISH` lost its job

**Found by** a tester of the clients. It is what [M25](M25.md) left.

**How it showed.** Workers pipelined `PUBLISH` and `LPOP`, in either order, while frozen nodes held up the message. Each that timed out lost its job.

**Cause.** A `PUBLISH` was not among its connection's started calls. So no take waited for it, and no deadline ended it.

**Fix** (`conn/publish.go`). It is one of them, on any connection whose replies keep their order. It expires with `UNKNOWN`, but only if its pipeline has taken or changed something. Mere publishers still sit out a slow subscriber's relay.

**Cost.** A pop, a blocking command or a write across slots waits for the `PUBLISH` before it, which is one round trip to the hubs.

**Tests.** `TestNothingIsTakenWhileItsReplyWouldWaitForAPublish`, `TestPublishKeepsNoClientWaitingThatHasTakenSomething`.
