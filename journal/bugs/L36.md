# L36: ioredis counted writes twice after its `socketTimeout`

**The mechanism is gone.** Resends are no longer recognised. Under [the contract](../contract.md), only a request ID makes one safe.

**Found by** a tester, before any release had it. With a timeout of 2 s, two failovers of 3 s made 104 writes count twice. c65b260 had answered after 1.5 s.

**Cause.** A [resend](../resends.md) had to have its pipeline's bytes. ioredis sends only the commands that were unanswered, and then those that have been called since.

**Fix** (`conn/unanswered.go`). Each write of such a client is recognised by itself, during the first second of its next connection. While it waits, only the oldest has a notice, so that an overload does not multiply them.
A client that names no library but has sent `INFO`, as older ioredis does, keeps the deadline of 1.5 s in an outage if it sends more while it waits. For all unnamed clients that brought [D31](D31.md) back, since an overload can look like an outage. That deadline for ioredis too would have given BullMQ errors in every slow failover.

An unknown library may resend in either way. If it has had some replies and then waited 1.5 s, a new connection that begins with its first unanswered write is a resend too (`conn/parts.go`).

**Cost.** 24 bytes for each unanswered write, and a notice for each at a hang-up.

**Tests.** `TestResendOfTheUnansweredPartByAnUnknownLibraryCountsOnce`, `TestResendOfOnlyTheUnansweredWritesCountsOnce`, `TestSharedConnectionOfAnUnknownLibraryKeepsItsDeadlineInAnOutage`.
