# A7: a gateway used another cluster's node

**Found by** a tester (`gateway_reaches_other_cluster`): a node of another cluster took over a known address, and the gateway read and wrote its data.

**Cause.** Only the routes named their cluster. No connection checked whose node it had reached.

**Fix.** A client joins the cluster that most of three seeds belong to, for life and together with its siblings. Every handshake asks for the node's cluster before any request is sent, and a foreign node counts as unreachable.
The connection for news takes only routes, which are refused if they are foreign.

**Cost.** Clients and gateways must be restarted if their cluster is replaced at the same addresses. The error says so.

**Tests.** `TestNodeOfAnotherClusterGetsNoRequest`, `TestStaleSeedIsOutvoted`, `TestSeedsOfTwoClustersAreAnError`.
