# Short failovers for libraries without an adapter

**Problem.** With default settings, a silent primary stalled StackExchange.Redis for 21 s and Lettuce for 120 s in cluster mode. A studio needs a recipe that counts once, and the settings that go with it.

**Method.** The code was cut out of [the manual's page](../docs/languages.md) and run as it stands, with only the addresses changed. Four writers each added one point at a time under fresh IDs, and checked every reply and the final scores.
The board's primary was killed, or stopped with SIGSTOP. Each case ran once, on a crowded machine. StackExchange.Redis 3.4.35, Jedis 8.1.0 and Lettuce 6.4.2 were built from source, the Java ones without their optional parts. Lettuce used Netty 4.1.48 with NIO.

## The reconfiguration channel

StackExchange.Redis subscribes to `__Booksleeve_MasterChanged` at every node. Longest wait at a silent primary, with the recipe's settings:

| nodes | three runs |
| --- | --- |
| Say nothing | 5.2, 5.1, 5.2 s |
| Send `*` | 1.8, 1.9, 2.0 s |

| option | verdict |
| --- | --- |
| Publish through the hubs | The channel's own slot may be the one that is failing over, and one node would have to be chosen |
| Each node tells its own subscribers | Chosen. It needs nothing but the map |
| Send at every change of an owner | A rebalance would have every client fetch the slots hundreds of times, although `MOVED` serves it |
| Send when a node has lost its last slot | Chosen |

## What each library needed

- Lettuce has no `MULTI` in cluster mode, and phpredis no raw command in a block. Both can route `ONCE` by a key of the caller's choice, so their recipes use that.
- Jedis has no cluster transaction either, but lends the connection of a slot.
- **Wrong guess.** GLIDE's check of the topology, set to every second, should have found the new primary. It was still sending to the silent one after 30 s, for a reason that was not traced. A new client takes 2 s.

## A trial from the README alone

A reader who had not seen the code followed the README to the Jedis recipe, and ran it on `tallow dev` with eight writers. Jedis 8.1.0 was built from source, without its token login and its failover between databases.
The board's primary was killed in each of three runs. All 72,255 updates counted once, through 39 retries, and the longest waits were 127, 74 and 126 ms. C# was not tried again, for want of its packages.
The page did not say which ports are the nodes' under `tallow dev`, show an ID being made, or lead to `tallow locate`.
