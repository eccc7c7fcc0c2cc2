# ioredis heard each shard message twice after a move

**The fix below has been replaced.** A node now closes a subscriber only [once its client has subscribed elsewhere](shard-subscribers-miss-a-move.md).

**Found by** a tester of the clients (a model).

**How it showed.** With `shardedSubscribers`, ioredis heard each message twice once the channel's slot had moved or got edges, and went on hearing them after `SUNSUBSCRIBE`.

**Cause.** It subscribes again at the slot's new node, and counts on the old one to have ended the subscription, as Redis Cluster does. Tallow kept it.

**Fix** (`front/server/shards.go`). When a node ceases to be the one that a host is shown for a slot, it closes that host's connections with shard channels of the slot, after the replies that they are owed.

| other cure | why not |
| --- | --- |
| Push `sunsubscribe`, as Redis Cluster does | By their source, go-redis and redis-py do not subscribe again then. They would hear nothing more, where they had missed nothing |
| Send `MOVED` to a subscriber at another node than the slot's | Those libraries do not follow it either, and subscribing at any node is promised |

**Cost.** Such a subscriber misses what is published until it has connected again, and knows it. Subscribers at a gateway, at other nodes, and of the Go client still outlast moves.

## The first fix sent ioredis to a third node

**Found by** a tester of the fixes (a model). Five ioredis clients went through 16 moves and changes of edges, and 48 of their 80 messages came two to four times.

**Cause.** While a partition is sealed it has no leader, and the table names its first backup. The old primary disconnected its subscribers at that map. ioredis fetched the slots at once, and reached the backup after that had been dropped from the table again, so nothing ended its subscription there.

**Fix.** A node keeps the subscribers of a partition that is changing hands until it serves again. By then its next primary has been in the map for one step. In the same run no message came twice.

**Cost.** A client that fetches the slots for another reason during those steps can hear messages twice until they end.

The fix as a whole also made [other libraries miss messages](shard-subscribers-miss-a-move.md).

## Still open

A client whose slots are out of date as it subscribes does so at the old node, which can't tell it from one that has chosen any node. ioredis then hears each message twice from its next fetch of the slots. `TestOpenBugShardSubscriberWithOldSlotsIsKept` shows it.
It takes no more than a fetch in the midst of a failover, such as the one that follows the death of the old primary, or at a node whose map is late. After four kills of the primary, 2 of 20 subscribers heard a message twice.
