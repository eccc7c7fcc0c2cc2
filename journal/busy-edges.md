# What a busy edge spends

## The problem

On a cluster, [32 edges of 2 cores were the limit](where-time-goes.md#with-a-primary-of-eight-cores-at-cd48fbb3) of the world event. The most starved one set the tail, and after a fault it did not catch up.

We gave one edge its real share: 100 stock clients with 12,500 requests a second, and 97,000 more updates that reach the primary another way. It had a network namespace of its own, joined to the rest by a small program on its two cores.
That program burns 35 µs for each packet, which makes it as costly as the cluster's tunnel. The edge spaced its batches as one of 16 would. The scripts are in d6b865c8, under `x`.

This gave the cluster's 18,000 packets a second, and **a fifth of them carried nothing.** Linux acknowledges every second short packet at once, if a read empties the socket.

| the edge's own CPU, with 10 million members and 62,000 changes a second, on a busy machine | |
| --- | --- |
| Sleeping and waking threads, 5,000 times a second | 21% |
| Sending and receiving | 20% |
| Applying changes, two thirds of it fetching ahead | 17% |
| Running reads | 8% |

Applying takes 1.6 to 1.8 µs a change, or a tenth of what the edge and its tunnel use together. So we went for packets and wake-ups, and left the tree alone.

## Packets and wake-ups

| change | rule |
| --- | --- |
| Spare acknowledgements | A read leaves the last byte in the socket, so the next reply carries the acknowledgement. It costs a second system call, and lasts while the connection has a call at a copy |
| Hold replies | A reply that has taken over 8 ms waits up to half of the excess, and 25 ms at most, if the connection's next call was sent within that time |
| Nap | While replies take that long, a node without a spare core looks at its sockets once a millisecond, unless its own threads wake it |

Each row is the median of six runs of 6 s, or of three from the fifth row on, with the range of the p99. The machine was quiet, the board had 5 million members, and the log took 3 ms. An update by the other way took about 25 ms, which is about the least to expect.

| at 19,000 requests a second | the edge, cores | its tunnel | packets a second | p50, ms | p99 |
| --- | --- | --- | --- | --- | --- |
| Before | 0.64 | 1.27 | 26,000 | 83 | 171 (129 to 459) |
| Naps alone | 0.56 | 1.24 | 26,100 | 51 | 124 (91 to 142) |
| Spared acknowledgements alone | 0.64 | 1.12 | 22,100 | 66 | 140 (109 to 155) |
| Held replies alone | 0.64 | 1.15 | 23,200 | 41 | 107 (88 to 130) |
| Those two | 0.65 | 1.00 | 19,600 | 33 | 92 (86 to 97) |
| **All three** | 0.55 | 0.93 | 19,300 | 35 | 76 (75 to 76) |
| With holds of the whole excess | 0.54 | 0.84 | 16,900 | 43 | 80 (71 to 246) |
| With naps of 2 ms | 0.53 | 0.90 | 18,500 | 39 | 79 (79 to 287) |

At 12,500 a second the edge was not full. All three took it from 1.51 cores to 1.24, and its p99 from 76 ms to 64. The worst runs were those in which the host withheld CPU, and the primary fell behind.
In these trials the naps were always on.

**What failed.** Holds alone save less than they seem to, since each reply that is spared draws an acknowledgement in its place. The first naps gave up their processor, and the runtime's monitor thread then woke so often that the edge used more CPU than before.
At first the byte was left for the rest of the connection's life, and the table has that. We then ran the server's tests with it on for every socket, and a long pipeline hung: one byte kept a buffer of 96 KB, and so the window shut. It is now left only behind short input, and taken once no call is at a copy.

| as built, median of three or six runs in turn | cores, with the tunnel | packets a second | p50, ms | p99 |
| --- | --- | --- | --- | --- |
| 12,500 a second, before | 1.59 | 18,900 | 30 | 72 (63 to 85) |
| After | 1.26 | 15,500 | 21 | 51 (47 to 56) |
| 19,000, before | 1.90 | 27,400 | 59 | 137 (113 to 155) |
| After | 1.57 | 21,500 | 22 | 70 (62 to 74) |
| 30,000, before | 2.00 | 30,200 | 256 | 340 (326 to 487) |
| After | 1.80 | 26,400 | 55 | 138 (124 to 167) |

Updates by the other way took 10 to 29 ms.

**What it costs.** A nap also delays the node's other partitions, by up to a millisecond for each message. So a node whose core is a quarter busy takes none. An edge that is killed may now reset a connection that it would have closed.

## Past the limit

With deep batches, two cores serve over 150,000 requests a second. But a surge or a stall could end in a collapse: 8 s at 240,000 a second took 90 s and 82 million resends to work off, with whole seconds of nothing served. There were two causes.

1. [A drain did not end its chain of refusals](bugs/drain-ended-no-chain.md).
2. Each connection put 4,096 commands into the copy's one stream. With 100 connections that queue outlasted their timeout of 2 s, so all were refused and sent again.

All connections now share room for 32,768 calls at copies, and the rest of a backlog waits in the sockets. Our first rule gave a connection as many calls as there was room left. In a model of 100 connections its shares went round in waves, so they are now simply equal.

The two were not timed apart on a quiet machine. On a very busy one, the first alone still left a collapse, and with both a stall of 5 s was worked off with no error.

| three runs each, quiet machine | before | after |
| --- | --- | --- |
| 80,000 a second for 10 s, with the replicas paused for 4: the last reply came in second | 14, 17, 10 | 11, 12, 11 |
| Millions of resends in that | 3.6, 5.9, 1.1 | 2.2, 2.1, 1.9 |
| An edge of one core, offered 240,000 a second for 6 s: thousands served a second, however late | 69, 53, 80 | 40, 79, 79 |
| Of those, within a second | 7, 15, 22 | 16, 14, 24 |
| The last reply came in second | 16, 27, 15 | 16, 15, 15 |

**So an edge misses the aim of keeping its useful work past its limit,** already at three times. Where it refuses nothing it serves 79,000, but seconds late. In one run of each build it began to refuse, and then served a half to two thirds as much.
We infer that 100 connections are too few to be taken for a crowd at once, and that by then each has thousands of requests to resend. A primary's surge was not measured again.

## Not built: leaving an edge that is behind

A slow edge now [rests](resting-edges.md), which needed no weights.

| option | verdict |
| --- | --- |
| The edge sends some connections on by `MOVED` | A stock client then fetches the slots, and one with a host of its own is shown the same edge again. Every node would have to know of the move |
| The controllers drop an edge that stays slow | When all are near their limit, its clients overload the next. And a replacement takes a fill |
| **The map gives each edge a weight,** which the controllers lower while its waits are several times the median edge's | The one to build. All nodes deal by it, a slow primary changes no weight, and clients move once, as they do when an edge opens. It needs each edge's waits in its reports, and a place in the simulator |
