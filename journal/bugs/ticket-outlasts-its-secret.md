# An edge keeps its logins after its secret is dropped

**Found by** a tester of access (a model).

**How it showed.** A node was shut out by a change of the cluster's secret. Its connections to other nodes' client ports stayed open, with all permissions.

**Cause.** An edge logs in with a ticket from the peer port, and the session forgot what had got it that ticket.

**Fix.** The session keeps the peer link's own test of admission, which covers the secret and the authority. The node reviews its connections after each change of those, and ends the ones that fail. A sound edge gets a new ticket.

**Cost.** When an old secret is dropped, an edge that had logged in by it connects again, and sends its unanswered requests again under their IDs.

**Test.** `TestEdgeLosesItsLoginsWithItsSecret`.
