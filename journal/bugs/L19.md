# L19: `SCRIPT FLUSH` ran again later

**Found by** a tester. With one node frozen, a flush at the gateway said `OK`. Scripts loaded afterwards vanished when the node woke.

**Cause.** The gateway resent the flush like a read, and the frozen node cleared the shelves late. A timeout was reported as "nothing was run".

**Fix.** The gateway clears each shelf itself, as a write under a request ID. It leaves a node only the emptying of caches, which does no harm late. A timeout gives `UNKNOWN`.
A node still repeats its own `SHELVE` without an ID, which a deposed primary refuses. [L24](L24.md) is about a late `SCRIPT LOAD`.

**Cost.** A flush stores 32 request IDs.

**Test.** `TestGatewayLeavesNoNodeAFlushThatItCouldRunLate`, `TestFlushThatTimesOutIsInDoubt`.
