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


## Gains

Eight edges and three replicas shared 6 or 8 cores of a 32-core machine with their generator, at 12,000 operations a second from 200 game servers. One edge was stopped and continued by signals, from the fourth second of twelve.
Each cell has three alternating runs of f98c7edf and the new build. The host withheld much CPU in the first pair, above all from the old build. No run had an error or a wrong score.

| the median second's update p99, ms, from 3 s into the fault | before | after | the edge rested after, s |
| --- | --- | --- | --- |
| No fault: the seconds before it | 129 to 167 in the first run, then 4 to 8 | 4 to 13 | |
| Stopped for 170 ms in 200, Go clients | 340, 156, 154 | 6, 4, 5 | 1.5, 1.6, 1.9 |
| The same, imitated stock clients | 344, 161, 169 | 5, 4, 5 | 1.5, 1.4, 1.9 |
| A source of others, stopped for 100 ms in 150 | 170, 89, 96 | 4, 3, 4 | 2.0, 1.6, 1.9 |
| Stopped for 20 ms in 30 | 86, 23, 23 | 24, 23, 23 | Never |
| On one core with twelve busy loops | 69, 7, 6 | 7, 8, 9 | It fell silent, and was closed in both builds |
| Every edge stopped at random, for about 150 ms in 1,650 | 180, 142, 167 | 156, 139, 170 | One rested in two runs, after 4.5 and 6.9 |

So pauses of 20 ms stay under the limit, and when all edges stall, an unlucky one may rest for no gain. The Go client's three changes and the kept copy were tested, but not timed apart. The trigger for a lost copy was tested only with scripted reports.

**The Go client can leave sooner by itself, and where all edges stall that is the larger gain.** It leaves an edge that ignores a `PING` after four times `QuietAfter`, which is 400 ms. With `QuietAfter` at 12 ms, the whole run's p99 in the last row fell from 147, 127 and 157 ms to 50, 50 and 45, and the old build gained as much.
The default stays, since nothing bounds how many clients leave at once, and after two edges they turn to the primary. On edges that are near their limit, [12 ms made the event collapse](where-time-goes.md#the-event-with-resting-edges-and-a-lighter-core).

## Wrong guesses

- The first version forgot an edge once it was closed. On a very busy machine, one beside twelve busy loops fell silent for over 3 s at a time, and opened again after each. Its record is now kept for a minute.
- The simulator's random runs with edges had no rest in 400 seeds, since their limps are short. It now has scripts for them, under the same checks.
