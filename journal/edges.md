# Nodes as edges

## The problem

One small machine takes about 105,000 packets a second, and a request with its reply costs two or three. At full size the finale alone put 82,000 on the board's machine, while its node used 0.85 core. A world event needs a million. Gateways cure that, but cluster clients and the Go client go straight to the primary.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| What serves the slot at an edge | The gateway's own handler and driver, behind the node's connections | A second port with a whole gateway: a client would have to be told of it, and it would follow users and scripts a second time |
| Slot or partition | Clients are sent to an edge for the slot, and it relays the whole partition | Only the slot: a connection's order is kept by partition, and would have two paths. The whole partition in `CLUSTER SLOTS`: a primary that leads nothing else would vanish from the list, and `SCAN` would miss its keys |
| How an edge logs in | A one-time ticket and the certificate, from the peer port | The default user, which an operator may have turned off. Carrying the requests on the peer port, whose frames the event loops can't read |
| No circles | Tallow's own client is never redirected to an edge, and is relayed only on a connection that asked for it. An edge serves before it is shown, and after | A count of hops in each request, which stock clients can't carry |
| The Go client | It asks for its edge and spare every 2 s, in a packet that it sends anyway, and has one more connection | A new format of the routes, which release 0.4 refuses. `MOVED`, which it would take for a new primary. Its main connection, whose calls would change path under way |
| Whose edge | By the client's host, or in turn for a host with over a sixteenth of an edge's share | By host alone: a few large hosts spread badly. By connection alone: each fetch of the slots would move the client |
| When an edge is cut off | Its primary has not answered `PING` for 2 s of an active epoch | A read of the partition: one long command would close all edges, and send every client to the primary |
| When edges are added | Each client of an old edge is dealt again, once | Leaving them: every edge accepts the slot, so nobody would ever move |

## How many

The controllers go by the requests of clients that could use an edge, sampled at all nodes. They count reads, and writes that begin a packet, since edges spare the primary nothing of a deep pipeline of writes.
A node is taken to be comfortable with 15,000 of those for each core, and a machine with 45,000 packets for each four cores. Those are half of what a prototype's edge of two cores and such a machine could do. Nothing tells a machine's true limit on packets.

## Limits

- node-redis waits 5 s for a node that has died before it fetches the slots again, for an edge as for a primary.
- `PUBSUB SHARDNUMSUB` counts a node's own subscribers, and a hot slot's are now at several.
- `tallow top` counts a relayed request at both nodes.
- While the controllers are down, a dead edge stays in `CLUSTER SLOTS`.
