# A read's wait for its pull

## The problem

On machines 2 ms apart, a read at an edge [waited 19 ms for its pull](where-time-goes.md#what-stands-in-the-way), although a pull takes two round trips.
Most edges pulled through another, and each level had one pull under way.

## Options

| question | chosen | others |
| --- | --- | --- |
| How several pulls avoid bringing the same changes | The source remembers where each chain of pulls has ended | All from the same cursor: three times the bytes. A stream that the source pushes: a second protocol, whose every message must still prove that it is current |
| Whom an edge pulls from | The primary, on the link of its updates, and so in their packets | Another edge: a feeder of 2 cores pays 2 packets for each pull of each of its edges, and its stalls are theirs. It remains beyond `--fed-edges` |
| How a ring finds a cursor | It notes where recent pulls have ended: 0.4 µs for a pull of 240 changes, in `BenchmarkPull` | A search of the chunk, which a mark needs twice: 6.2 µs |
| Which reads a pull covers | All that arrive until its batch leaves the process | Those before it was queued: a read would wait for two batches |

## Updates behind reads

A game server's connection changes between reads and updates 50 times a second, and twice as often in a peak. Each change waited for the command before it. So a connection was full once a read took 10 to 20 ms, however idle the edge was.

| option | verdict |
| --- | --- |
| An update's reply names its version | A resend gets the stored reply, which has none. With one, an edge could still not tell its own lost attempt from its client's earlier one |
| The ring tags each change with its request ID | The same doubt, and half as many bytes again |
| A logged read of the version in each connection's stream | As many entries again as there are updates |
| **One stream for all of a copy's updates, with its pulls in it under request IDs** | One entry for each batch, in place of a confirmed read. The driver already keeps a stream's order through failovers |

Each of these has the same hole. If the board is replaced just before the update, no copy ever has the state that the read needs, and the primary has moved on.

| cure | verdict |
| --- | --- |
| The mark names the set's generation, and stops the log if that differs | Replicas differ in their generations, so they would not decide alike |
| The mark carries the reads, for the primary to run if need be | A fifth of all reads would go through the log |
| **The primary refuses a mark behind any unapplied entry that may replace the set** | It looks at each entry once, and only while marks come |

The first build had the driver treat a mark like any read under an ID, which later writes wait for. Updates then took twice as long as before, and every answer was right.

## On small machines, at first

The first run with marks on a cluster was worse than before: at 200,000 a second, an update's p99 was 0.9 to 1.4 s. Marks were refused within a second at every edge, and 10 to 15% of the reads went to the primary.
The driver follows any long reply under its own ID with `DROPREPLY`, which counted as a write that may replace the board. Only a mark with over 4 KB of changes drew one, and few had that many on one machine.

Falling back is itself a load, so two other ways to it were closed. An overload now slows the stream and does not end it. And a read is no longer relayed after 750 ms if the primary is slow but answers pulls.

With those mended, marks held on the cluster and nothing was relayed. The primary's core was then the limit: 345,000 of 400,000 a second were served, and at 200,000 an update took 38 ms, or 225 at p99. Before, on other hosts, those were 255,000, 25 and 125.

## On one machine

`compare.sh --delay 1ms --delay-ports all`, with two edges, 100 game servers and 12,000 requests a second. The machine was very busy, and each row is one run, so only the stage means much.

| an update's wait behind its connection, ms | typical | slowest 1% |
| --- | --- | --- |
| Before | 14 | 67 |
| Several pulls under way | 10 | 65 |
| Marks too | 0.15 | 0.12 |

On a quiet machine, six edges at 50,000 a second were **slower** with marks, in three runs of three: a median of 780 to 1,200 ms against 90 to 133. At 100,000 both collapsed, and served 33,000 to 52,000 against 12,000 to 25,000.
We infer that the one process that delays packets was full. It took 24 µs for each on the busy machine, and that rate needs about 85,000 a second. But waiting also gathered a connection's replies into fewer packets, so marks may do worse wherever packets are what is short.

## A dead edge, and then a dead primary

At 18,000 requests a second through three edges on one busy machine, neither kill caused an error or showed in any second's p99, and the longest gap in updates was 47 ms. The 17 s on a cluster were not reproduced.
We infer that they were connections working off a backlog at one change of way for each round trip.

## What is left

- Each edge gets each change, at 23 bytes for these names: 55 MB/s from the primary for the whole event. The names' common start and the version's step are 9 of those.
- Edges filled in rounds, until they came to [pass pages on](chains.md).
- A plain write has deadlines of its own, and giving one up ends its whole stream. So it still waits for its connection's reads, and the rule of 16 waiting commands remains for it.
- A script may write any key of its slot, so a slot with steady scripts gets no marks.
- A read that an update has passed gets `UNKNOWN` if the copy can't reach its mark after all. That takes one entry with more than 4 MiB of changes which does not look it, a failover to a replica whose ring is too short, or a copy that fails its audit.
