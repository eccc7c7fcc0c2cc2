# One table of slots for each host

**The problem.** Release 0.5.0 dealt edges in turn to the connections of any host that had a large share of a node's clients, which is nearly every host. Cluster libraries fetch the slots on new connections and at several nodes, and take each difference for a move. So ioredis [lost its `WATCH`, and GLIDE could not connect](bugs/tables-that-differ.md).

**The rule.** The table is a function of the map and the client's host. The hot slots of a partition pool their open edges, and the host ranks those by rendezvous hashing (`front/server/detours.go`).

| option | verdict |
| --- | --- |
| By host | Chosen. It is all that a client's connections are sure to share |
| By host, user and client name | Libraries give their refreshing connections other names, or none |
| In turn, and stable for each host and node | Nodes would still disagree with each other |
| The controllers assign the hosts | Even for large hosts, but it puts thousands of addresses in the map, and still can't split one host |

**The cost is the spread.** In a simulation of 32 edges, the busiest got 1.2 times the mean with 3,000 hosts, 1.7 times with 320, and 4 times with 32. So a few large hosts, or many behind one NAT, need gateways or the Go client, which draws a lot of its own. The benchmark's stock game servers now connect from addresses of their own.

**When an edge sends a client on.** A client at an edge that its table does not name would move at its next fetch, perhaps within a transaction. So the edge redirects it first.

- It redirects only to an edge that the host ranks higher. Two edges with different maps therefore can't send a client to each other.
- It does so once for each connection and slot, until another edge opens. Some NATs show each node another address, and such a client would otherwise go round for ever.

**Where tables still differ.** They do for the moment in which a new map spreads, and at an edge that is cut off from its primary, which shows no edges. Without controllers, each node also leaves out the edges that do not answer it.

## Second reader

The test of an even spread is weaker than the one that it replaced, and has to be. That one held 24 hosts on 24 edges within a tenth of their share, and this rule does so only with about a thousand hosts for each edge. The check that an edge passes on the clients that it already has, once more edges open, had been dropped, and is back.
