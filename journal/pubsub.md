# Pub/sub

**Problem.** Chat and socket.io need it, at any node and through failovers. Redis Cluster sends each message to every node, which would not do for 200.

## Where a subscription lives

Only the last option was built.

| option | verdict |
| --- | --- |
| At the primary of the channel's slot | Each failover or move loses what is published until every subscriber has heard of it |
| At any node, which passes it on to the primary | The same gap between nodes, and a second hop for good after a move |
| At every replica of the slot, while a message goes to just one | Chosen. A new primary knows the subscribers already, and a publisher with old routes does no harm. A change of subscription costs three requests |

The hubs tell a relay when a slot's replicas change, a move's target included, so a gateway needs no fresher routes. A pattern has no slot, and is kept at every node.
A node's own clients go through a relay too, over a pipe, so that there is one path.

`PUBLISH` in a block or a script replies 0. A script can branch on the reply, so all replicas must agree on it.

## Speed

Thousands of deliveries a second from 32 publishers without pipelines, on 12 quiet cores, and the median time of a lone message.

| | 64 bytes, 1 subscriber | 100 subscribers | 64 KiB, 1 subscriber | 100 subscribers | µs |
| --- | --- | --- | --- | --- | --- |
| Valkey 9.1 | 103 | 2,090 | 14.4 | 57 | 133 |
| node | 64 | 3,072 | 8.5 | 141 | 345 |
| gateway | 40 | 1,656 | 5.1 | 137 | 479 |
| Go client | 80 | 1,642 | 4.6 | 70 | 327 |

## Wrong guesses

- A gateway's messages were first matched on the node's socket thread. That may be the core, which thousands of patterns would stall, so a goroutine does it now.
  Before, the gateway's row began with 66 and ended with 207 µs, in a run where Valkey had 126 and 86 µs.
- `PUBSUB NUMSUB` first counted the whole cluster everywhere. socket.io adds it up over the nodes, and so waited for three times as many answers as it had servers. A node now gives its share.
- A hub treated a relay's link like one subscriber, and closed it at 32 MiB. All the relay's subscribers then missed messages, on a healthy cluster, and were not told.
  One message of 1 MiB that 100 patterns matched reached 20 of them. Beside a burst of large messages, a quiet channel got 1,964 of 2,400.
  Now a link carries a message once, with the patterns that match, and publishers wait for a link that is behind: 100 and 2,400 came.
  The price is that a slow relay slows those who publish to it, and whatever shares their links. One that has hung does so for 2 s.
