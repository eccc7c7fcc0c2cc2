# Resting edges

## The problem

Each of 32 edges carries 3% of the world event's updates, so the slowest one sets their p99. In [the 15-minute run](where-time-goes.md#the-whole-event-for-15-minutes) one lost half its CPU for ten minutes, and its clients waited there for up to six.
The controllers replaced an edge only if it was barred and a spare node was free. And an edge that holds no replica has no peers to compare itself with, so in [a later run](where-time-goes.md#the-event-with-the-go-client-before-the-work-on-edges-and-the-core) none was barred, though one lost a whole core of its two.

## The rule

**Each edge is its own client.** About 25 times a second it reads the hot key at its own client port, and times that from when the read was due. So one figure covers a paused process, a long queue, a copy that lags, a slow source, refusals and a slow link to the primary.
It reports the mean of the last 300 ms. An edge rests once that has been over three times the median edge's, plus 10 ms, for a second. A lost copy counts as a wait of a second, and a silence as its own length.

| what to go by | verdict |
| --- | --- |
| The bar for CPU | A prototype of 23 lines, which took a p99 of 170 ms to between 5 and 21. It missed short pauses and refills, rested healthy nodes, and needs replicas |
| The times of the clients' own requests | A paused edge does not see how long they lay in its sockets. One client's long scripts would count against the edge, and a resting edge has no figures |
| Weights for edges | They would move fewer clients. But while any stay at a starved edge, they are the p99 |
| **The edge's own read** | Chosen. It misses trouble between the edge and its clients alone |

[Slow machines](slow-machines.md#design) says to measure causes and not latency, since a primary is always slowest for its load. Edges have equal loads, so here the waits can be compared.

| danger | guard |
| --- | --- |
| One pause moves clients for nothing | A report adds 375 ms of evidence at most. Evidence fades four times slower than it grows, so pauses that recur add up |
| The primary stalls, or all machines do in turns | The edge's mean over 2 s must stand out too, against the others' means |
| The others fall behind | An eighth rest at most, or one. A rest ends early if the median edge gets three times as slow as the resting one was |
| Mild cases take the room of a grave one | That takes the place of the best, if it is three times as slow |
| An edge is well only without clients | It rests for 10 s, then 40, then 160 |
| A source slows the edges that it feeds | Their evidence is dropped while their source's grows. A slow edge feeds no other, even if it can't rest |
| Two edges rest by different maps, and send a client to and fro | A rest waits until the open edges know that they are open, and an opening until that edge knows of all rests |

A resting edge answers every command outside a transaction with `MOVED`, as a primary with edges does. The prototype's single `MOVED` would have let the rest of a pipeline run at the old edge. A transaction that has begun stays.

An edge's grade no longer depends on its node's bar, since that closed edges for a slow disk, and each replacement takes a fill. An edge that is closed after a pause now keeps its copy for 30 s, while the slot lacks edges.

## The Go client

It asks for its edges twice a second while it has any, where it asked every 2 s. If the last question has no answer it asks its spare, since an edge that is far behind would be the last to say that it rests.
And it takes back the requests that have waited 100 ms at an edge that is no longer named, if all can be sent again. Otherwise new ones would wait for that backlog.


## Wrong guesses

- The first version forgot an edge once it was closed. On a very busy machine, one beside twelve busy loops fell silent for over 3 s at a time, and opened again after each. Its record is now kept for a minute.
- The simulator's random runs with edges had no rest in 400 seeds, since their limps are short. It now has scripts for them, under the same checks.
