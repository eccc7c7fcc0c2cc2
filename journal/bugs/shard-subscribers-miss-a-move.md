# Shard subscribers at a node miss messages in a move

**Open.** The fix for [ioredis's doubled messages](shard-messages-twice.md) has caused it. In release 0.5.0 these subscriptions outlasted moves.

**Found by** a tester of the fixes (a model), with libraries on their default settings. Each had two shard channels at one node, which got a message every 35 ms. One channel's partition was then moved, or given edges.

| library | what it missed of each channel | in 0.5.0 |
| --- | --- | --- |
| go-redis, rueidis, node-redis | One message at most | Nothing |
| redis-py's cluster client | One at most, and `get_sharded_message` raised `ConnectionError` | Nothing |
| ioredis | Up to five | Nothing, but it heard them twice from then on |
| GLIDE | Over a second of them | Nothing |

All subscribed again by themselves. The channel that had not moved lost messages too, since the two share a connection.

**Cause.** The node closes the connection, for the sake of the one library that would otherwise hold two subscriptions. It can't tell that library from the others, since it never goes by a library's name.

**Why the fix stays.** A subscriber that is disconnected knows that it may have missed something, while doubled messages went on for good and unnoticed.

**What might cure both.** The old node could keep a subscription until the same host and user subscribe to that channel at the slot's new node. That needs a new message between nodes, and two programs of one host would still be taken for one. It has not been tried.

**Test.** `TestOpenBugShardSubscriptionDoesNotOutlastAMove`.
