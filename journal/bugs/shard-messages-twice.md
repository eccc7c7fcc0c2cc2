# ioredis heard each shard message twice after a move

**Found by** a tester of the clients (a model).

**How it showed.** With `shardedSubscribers`, ioredis heard each message twice once the channel's slot had moved or got edges, and went on hearing them after `SUNSUBSCRIBE`.

**Cause.** It subscribes again at the slot's new node, and counts on the old one to have ended the subscription, as Redis Cluster does. Tallow kept it.

**Fix** (`front/server/shards.go`). When a node ceases to be the one that a host is shown for a slot, it closes that host's connections with shard channels of the slot, after the replies that they are owed.

| other cure | why not |
| --- | --- |
| Push `sunsubscribe`, as Redis Cluster does | By their source, go-redis and redis-py do not subscribe again then. They would hear nothing more, where they had missed nothing |
| Send `MOVED` to a subscriber at another node than the slot's | Those libraries do not follow it either, and subscribing at any node is promised |

**Cost.** Such a subscriber misses what is published until it has connected again, and knows it. Subscribers at a gateway, at other nodes, and of the Go client still outlast moves.

**Test.** `TestShardSubscriberIsDisconnectedWhenItsSlotLeaves`.

## Still open

A client whose slots are out of date as it subscribes does so at the old node, which can't tell it from one that has chosen any node. ioredis then hears each message twice from its next fetch of the slots. `TestOpenBugShardSubscriberWithOldSlotsIsKept` shows it.
