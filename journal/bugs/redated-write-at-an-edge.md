# An edge went on with a run behind a rejected write

**Found by** a tester of edges and copies (a model).

**How it showed.** A stream's first write got `IDEXPIRED` through an edge, and the Go client sent it again under a new ID. The second write had run by then.

**Cause.** To the edge's driver the first had failed for good, so it sent the second again by itself.

**Fix.** A relayed run ends at any rejection, as it does at a primary. Its client sends the rest again.

**Cost.** A round trip after such a rejection.

**Test.** `TestRelayedRunEndsAtARejection`.
