# D17: a node at a dead node's address

**Found by** a tester (`node_at_dead_nodes_address`): 113 failovers of one partition in 30 s. A node kept dialling its dead peer, reached the live node that had that address, and hung up.
But the listener had by then taken the call for a new link from the caller, and closed the good one.

**Fix.** A caller's hello names the incarnation that it means to reach, and both ends fail the handshake if another answers. That covers links, snapshots and audits alike. It costs one field.

**Test:** `TestACallForAnotherProcessReachesNoHandler`. The case now has no failover.
