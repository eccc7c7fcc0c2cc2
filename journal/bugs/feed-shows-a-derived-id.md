# A feed showed an ID that the client had never seen

**Found by** a tester of the standby and the feeds (a model).

**How it showed.** The records of `ONCE id MSET` or `DEL` across slots had the ID that the gateway derives for the parts.

**Cause.** The parts need an ID of their own, and nothing carried the client's along.

**Fix.** From level 7 an ID may carry its origin, which a feed shows and the table of IDs ignores. So a retry finds the same records through any release. A cluster below that level refuses such a claim as malformed, and the gateway then sends the plain IDs.

**Cost.** About 150 bytes in each part's entry, and a round trip more until the level rises.

**Test.** `TestPartsOfACommandShowTheClientsRequestID`.

**Still open.** A block or a pop across slots that is referred to another slot goes on under a new ID, which its records show. That happens beside a hot board, or for a long element. The coordinator does not know the cluster's level, so it can't add the origin. `TestOpenBugReferredPopShowsADerivedRequestID` shows it.
