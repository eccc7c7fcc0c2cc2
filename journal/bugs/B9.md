# B9: a client with a wrong clock had every write refused

**Found by** a tester (`gateway_with_wrong_clock`). The Go client dated its request IDs by its own machine.

**Fix.** It asks each node for the cluster's time in the handshake, and once a minute, and adds monotonic time. A refusal for the date carries the right one.
The client then makes another ID, but only if no attempt can have run, and never for a caller's own ID.

**Tests.** `client/dates_test.go`.
