# Shard subscribers at a node miss messages in a move

The fix for [ioredis's doubled messages](shard-messages-twice.md) caused it. In release 0.5.0 these subscriptions outlasted moves.

**Found by** a tester of the fixes (a model), with libraries on their default settings. Each had two shard channels at one node, which got a message every 35 ms. One channel's partition was then moved, or given edges.

| library | what it missed of each channel | in 0.5.0 |
| --- | --- | --- |
| go-redis, rueidis, node-redis | One message at most | Nothing |
| redis-py's cluster client | One at most, and `get_sharded_message` raised `ConnectionError` | Nothing |
| ioredis | Up to five | Nothing, but it heard them twice from then on |
| GLIDE | Over a second of them | Nothing |

All subscribed again by themselves. The channel that had not moved lost messages too, since the two share a connection.

**Cause.** The node closed the connection, for the sake of the one library that would otherwise hold two subscriptions. It could not tell that library from the others, since it never goes by a library's name.

**Fix** (`front/subscriber/departures.go`). The node goes by what the client does. Each shard subscription at a node is announced on a hidden channel of the same slot, which is named after the channel and the client's host, user, name and library. A subscription whose slot has left its node listens there, and is closed only by an announcement from another node. Hubs carry that as any other message, so it needs no feature level.

**Cost.** Each shard subscription at a node posts two messages, of which the second is for a former node that hears of the move up to 2 s late. ioredis may hear a message twice in the moment between its second subscription and the end of its first.

**Tests.** `TestShardSubscriptionLastsUntilItsClientSubscribesAtAnotherNode` and `TestShardSubscriberThatHasLeftTheChannelKeepsItsConnection`.

## Still open

Two connections with the same host, user, name and library pass for one client. If the second subscribes after a move, the first is closed, as every one used to be. `TestOpenBugShardSubscriptionEndsForALikeClient` shows it.
