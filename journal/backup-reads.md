# Reads at backups

**The problem.** Three quarters of the event's operations are reads of one board, and all went through one node's sockets. With two cores to a node, the primary
shed an offered 120,000 operations a second, while two backups had the same board in memory and no clients.

## The protocol

| option | verdict |
| --- | --- |
| Leases | Not built. They trust a clock, or make each write wait for every backup that reads |
| Raft's read index, the commit point | Wrong here. A primary reads what it has applied, and a backup can apply first, so a later read at the primary goes back in time. With rule B3 broken, the simulator finds that on its third seed |
| The primary's reads wait for the commit point | Not built. They would queue behind the writes, even with no reader at any backup |
| **A backup shows only a state that the primary had while the read waited** | Chosen. The index is the primary's last applied entry, and so is the commit point that it sends to a backup that reads |

- **No round for three copies.** The question shows that its sender was unsealed after the read came, which is all that an echo shows. Five copies need one more backup's echo.
- **No lingering.** The answer counts as news of commits, and has the backup sync at once.
- **Little new state.** Reads wait among the held requests, which keeps each connection's order. A question is named by the core's latest ticket, so no read has to remember its own.
  One covered 1.2 reads when few came, and 16 under load.
- **Drafts come second.** A draft made on arrival is older than its index whenever the board is being written. So a socket thread keeps its reads, awaits one index, and then drafts.
  Handing single reads back from the core was dropped on paper: a later read of the connection could have run meanwhile.
- **A fault that the simulator found.** A question lost in an outage left the backup counted as lagging, so the first read long afterwards was redirected.

## What it gains

`tallow bench event`, 1M members, 500 game servers, 8 s, over loopback on a 32-core EPYC. Three nodes had cores of their own, and the generator had ten.
Three alternating runs of b5b3ddf, whose client reads only at the primary, and e59ee25. No answer was wrong. Times are for all operations, in ms.

| cores a node, offered rate | reads at | served a second | refused | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 2, 120,000 | the primary | 87,000, 107,000, 102,000 | 357,000, 138,000, 145,000 | 77, 47, 107 | 261, 253, 692 |
| | backups too | 120,000 | 0 | 5.7, 5.4, 5.1 | 84, 86, 63 |
| 7, 200,000 | the primary's socket threads | 200,000 | 0 | 7.8, 6.5, 8.8 | 60, 55, 73 |
| | backups' too | 200,000 | 0 | 2.0, 2.4, 2.1 | 36, 63, 42 |

The whole run took a fifth more CPU, with the generator's. With seven cores the median fell clearly, but the tails overlap, and the generator's own p99 lateness was 13 to 38 ms.
Neither row is near a p99 of 5 ms. A full network, a board of 40M, five copies and the gateway were not timed.

## When the client uses a backup

One run each, with two cores to a node, on a busy Xeon. Its tails were mostly the generator's lateness, so these are medians.

| policy | 30,000 a second | 120,000 |
| --- | --- | --- |
| Never | 4.7 ms | 96 ms, and 263,000 refused |
| Two reads in three | 1.8 ms; 45,000 questions | 9.5 ms |
| **While a backup is quicker** | 1.9 ms; 4,000 questions | 8.8 ms |

Two more pairs at 120,000 gave 99 against 8.3 ms, with 483,000 against 27,000 refused, and 54 against 10 ms with none. The client goes by its own timings,
since those also show a full network, which a node can't see. It takes only its hottest partition there, so that backups don't load cold data.

## Listing the backups

Redis Cluster's nodes have one role each, and libraries build on that.

| library | when shown a node in both roles |
| --- | --- |
| redis-py 7.4 | Keeps an address's first role: `scan_iter` found 49 of 300 keys on six nodes. A cleverer order of ranges would not do, since by its source a `MOVED` to a listed replica demotes the whole old primary |
| node-redis 6 | With `useReplicas`, `connect` failed |
| ioredis 6 | Not run. By its source, it refuses a pipeline whose slots have different replicas |
| go-redis 9.24 | Works. By its source, `ForEachShard` then visits a node once for each role |

We first showed backups to go-redis and to all nameless clients, guessing that libraries give their names. node-redis 4.6 does not, and walked each node three times.
Next, a nameless client had to send `READONLY` first. That left a hole, since redis-py with its name switched off does just that, and it kept the backups from most clients.
No greeting tells that redis-py from an operator's script, so guessing could not work.

| way to give a node a second address | verdict |
| --- | --- |
| A second port | Suits every library, but every firewall would have to learn of it at the upgrade. Built for 0.5, [below](#read-ports) |
| A short or octal IPv4 address, such as `10.7` | Go refuses them, and Java reads octal as decimal. Not built |
| Another spelling of the host | In 0.3 and 0.4: the IPv4-mapped address, or the name in capitals. It needs no setting, and redis-py now finds every key and reads from backups, with or without its name |

A library that can't reach the spelling fails aloud, and only if it dials replicas or looks them up in a map. Our own tests' map broke that way when every library was shown the backups,
so one that gives its name had to send `READONLY` first. Since [L13](bugs/L13.md), a nameless one must too. Six fresh nodes have 22 ranges with backups, and 6 without.
`CLUSTER NODES` has one role to a line, and lists none.

## Read ports

The spelling needed a test of the library's name for go-redis, failed under TLS with IPv4 addresses, and left phpredis with no replica at all. Told to read from replicas, phpredis 5.3.7 then sends each command to any other node: all its reads failed, and its scan found 451 of 600 keys with no error. On a Valkey 9.1 cluster without replicas it does the same.

| question | options | choice |
| --- | --- | --- |
| Which port, by default? | Client port plus 10,000 collides with other programs' ports. Any port that nobody has opened in the firewall breaks clients that work today | None beyond loopback, unless the operator names one. `deploy/` does. On loopback, any free one |
| What does a client see that has not sent `READONLY`? | Nothing leaves phpredis broken. By its source, ioredis refuses a pipeline whose slots differ in their replicas, as true backups do on over three nodes | Each primary's own read port. That has the shape of a Redis Cluster, and agrees with `CLUSTER NODES`, from which Ruby takes the roles |
| Who sees the true backups? | ioredis sends `READONLY` to any replica, whatever its options, and may then ask that for the slots | Only a client that sends it at a client port. go-redis asks any address that it knows, so on each refresh about half of its clients go back to the primaries |
| What does `SCAN` cover at a read port? | phpredis and GLIDE send a primary's scan to one of its replicas. A backup serves several primaries, and can't tell which is meant | After `READONLY`, every partition. That repeats keys, which `SCAN` allows, and misses none |

On five nodes and 4,096 partitions, redis-py 7.4, ioredis 6.2, node-redis 6.4, GLIDE 2.6 and phpredis 5.3.7 each read and scanned all of 300 keys, with and without their options for replicas. With those options, GLIDE and phpredis got each key five times, and phpredis's `dbSize` an error.
A read port's scan of the whole cluster took 1.5 s when it asked other nodes for one partition at a time, and 0.18 s with sixteen at once.
