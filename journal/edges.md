# Nodes as edges

## The problem

One small machine takes about 105,000 packets a second, and a request with its reply costs two or three. At full size the finale alone put 82,000 on the board's machine, while its node used 0.85 core. A world event needs a million. Gateways cure that, but cluster clients and the Go client go straight to the primary.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| What serves the slot at an edge | The gateway's own handler and driver, behind the node's connections | A second port with a whole gateway: a client would have to be told of it, and it would follow users and scripts a second time |
| Slot or partition | Clients are sent to an edge for the whole partition. A primary that leads nothing else keeps one slot, or `SCAN` would miss its keys | Only the slot, as at first: order is kept by partition, and [had two paths](bugs/order-beside-a-hot-slot.md) |
| How an edge logs in | A one-time ticket and the certificate, from the peer port | The default user, which an operator may have turned off. Carrying the requests on the peer port, whose frames the event loops can't read |
| No circles | Tallow's own client is never redirected to an edge, and is relayed only on a connection that asked for it. An edge serves before it is shown, and after | A count of hops in each request, which stock clients can't carry |
| The Go client | It asks for its edge and spare every 2 s, in a packet that it sends anyway, and has one more connection | A new format of the routes, which release 0.4 refuses. `MOVED`, which it would take for a new primary. Its main connection, whose calls would change path under way |
| Whose edge | By the client's host alone, so that [all nodes show it one table](one-table.md). A few large hosts spread badly | In turn for a large host, as in 0.5.0: each fetch of the slots moved the client |
| When an edge is cut off | Its primary has not answered `PING` for 2 s of an active epoch | A read of the partition: one long command would close all edges, and send every client to the primary |
| When edges are added | An edge sends on, once, the clients whose host prefers a new one | Leaving them: every edge accepts the slot, so nobody would ever move |
| Which nodes | Any sound node, then a limp one, and a backup of the slot last. An edge gives way when a better node is free | A backup before a limp node: on a cluster of small machines that backup lost a third of its core |
| Memory for copies | What the node's own sorted sets leave of its heap, less a tenth of `--memory`. Without room it relays | A fixed share, which every node that is no edge would waste |
| Links to the primary | One for all of an edge's loops, with its batches spaced so that all edges together fit the primary's machine | One for each loop, each sending at once: the primary's packets then rise with the number of edges |

## How many

The controllers go by the requests of clients that could use an edge, sampled at all nodes. They count reads, and writes that begin a packet, since edges spare the primary nothing of a deep pipeline of writes.
A node is taken to be comfortable with 15,000 of those for each core, and a machine with 45,000 packets for each four cores. Those are half of what a prototype's edge of two cores and such a machine could do. Nothing tells a machine's true limit on packets.

## What it spares the primary

`tallow bench event` at 30,000 requests a second, a quarter of them updates, from 1,000 stock clients on 500,000 members. Each node had one core of a busy machine, and each row is one run.

| edges | the primary's CPU for a request | its packets for a request |
| --- | --- | --- |
| none | 20 to 26 µs | 1.7 to 2.1 |
| 2 that only relay | 15.6 µs | 0.62 |
| 4 that only relay | 19.2 µs | 1.07 |
| 2 with copies and spacing | 13.6 µs | 0.43 |
| 4 with copies and spacing | 13.0 µs | 0.51 |

## Limits

- node-redis waits 5 s for a node that has died before it fetches the slots again, for an edge as for a primary.
- `PUBSUB SHARDNUMSUB` counts a node's own subscribers, and a hot slot's are now at several.
- `tallow top` counts a relayed request at both nodes.
- Only the keys that the map lists, four at most, are pulled through other edges. An edge pulls any other hot key of the slot from the primary.
- An edge that holds the partition has the board twice.
- The simulator plays the controllers' side, and found that an edge which became primary before it opened stayed listed. Relaying is tested only with real processes.
- While the controllers are not heard, each node probes the edges itself, once a second. A dead one then stays in `CLUSTER SLOTS` for some seconds.
- Tests with stock libraries found that [a scan by hash tag was empty](bugs/tagged-scan-at-an-edge.md), that [the adapters could not walk the keys](bugs/adapter-walks-at-an-edge.md), and that [a dropped edge broke a `WATCH`](bugs/watch-at-a-dropped-edge.md).
