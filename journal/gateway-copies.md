# Copies of a hot board in gateways

## The problem

One board's reads could not outgrow its three replicas. The world event asks for 300,000 a second, and twice that in peaks. A primary of two cores was full at a fifth of that.
Package `copies` states the design and its rules. This page has the choices, and [a later one](pulls.md) those of several pulls under way and of updates that pass reads.

## Options

| question | chosen | others |
| --- | --- | --- |
| How a copy stays exact | One linearizable pull for each batch of reads | A lease needs a clock, or lets one copy stop writes. A replica without a vote takes a log, Pebble and the request IDs, 0.77 core at 100,000 updates a second |
| Where the ring is fed | From the change set, as it is committed | A hook in each of `SortedSet`'s methods would have to follow rollbacks, bundles and scores changed on disk, and the next new method could forget it |
| Who has a ring | Every replica, for every set above 1 MiB | Only once pulled: the backups would have none at a failover, and every copy would refill just then |
| The cursor | The key's version, which the ring must have exactly | With the cluster and generation, it adds nothing, since no version is given out twice. "The next version after it" accepts a history that a forced recovery has lost |
| A page of another history | The replay must pass each page's version | Comparing generations misses two recoveries from the same disks |
| Who runs reads | The goroutine that applies | On the event loops they would need a lock, and wait for each pull's changes |
| A write behind a read at a copy | It waits for that pull. Behind 16 waiting commands, reads are relayed | Waiting at every change takes a mixed pipeline a round trip for each. Relaying the read when a write comes sends the primary more reads just when pulls are slow |
| A slow pull | Reads wait 750 ms | Relaying at once would greet a new primary with all reads |
| The audit | A random page of a replica, brought forward with the ring | A running hash covers every member at once, but costs each update on each replica its old score's hash, and a pass over the set to begin |
| Many fills at once | A source serves one for each key | With a shared rate all end last, and each has 24 times the backlog |

## Fills

The first design read pages by hash, as `ZSCAN` does, and gave them to `zset.Build`. It is in 6b204f44.

| `BenchmarkBoard`, on a machine with three times as much work as cores | source, ns a member | filler |
| --- | --- | --- |
| By hash, 40 million members | 426 | 846 |
| By rank, 10 million | 116 | 283 |

The sizes differ, so the ratio flatters the second. By hash a source misses the cache for the name, the leaf and the score, and half of the filler's time was sorting. By rank it misses only for the name.

One run of the first design on a quiet 32-core machine had 40 million members, 100,000 updates a second through 12 gateways, and 25,000 reads a second at one of them, on 2 cores.
The primary's core was 90% busy, and the host withheld much CPU.

| while | updates, p50 / p99 in ms | rank reads |
| --- | --- | --- |
| One fill, which took 66 s | 14 / 104 | 11 / 220 |
| The copy was ready: 2.1 GB, and 1.2 cores for the whole gateway | 5.8 / 31 | 7.5 / 31 |
| 24 more gateways wanted fills, two at a time | 18 / 163, with refusals | 19 / 872 |

So fills hurt, and that run is why they go by rank. It has not been repeated since.

On a cluster whose machines were 2 ms apart, 4 pages of 45 KB under way gave 3 to 6 MB/s, since a page from another copy waits for its whole chain of pulls. And only the sources of pulls gave out pages, so 6 of 24 edges were ready after 200 s.
Now up to 32 pages of 96 KB are under way, and any edge that is ready is a source. With 10 ms added to each hop, 3 million members take 1.8 to 2.5 s through up to three copies. That cluster has not been measured again.

## Wrong guesses

- The first ring encoded its changes within the commit, which can't pause. The test of each command's longest turn counted 8.6 ms for a removal of half a board. They are now encoded as the key is saved.
- A read that a copy hands back made the reads behind it follow only until its own reply came. One that was covered by an older pull could then run at the copy, and show an older state. Reading the code found that, and no test had: see `copies.Lane`.
- A gateway did not say which cluster it belonged to, so no other could connect to it. They fell back on the primary, and every answer was right. Only counting the pulls that a source had served showed it.
- At first a read was relayed as soon as a write of its connection was waiting. On a cluster with slow round trips, the primary then got 0.9 to 1.45 reads for each update, which slowed the writes, which relayed more reads. No figure counted those. Now 16 commands must be waiting, and `copy_bypassed_reads` counts them. That has not been measured on a cluster.

## What stands in the way

- A copy of 40 million members is 0.85 GB on the wire. At 80 MB/s that is 11 s, and two backups reach 24 edges in four rounds. Since then a source [passes pages on](chains.md) while it is itself being filled, which has also replaced the replay of each page's version.
- One goroutine applies and reads for each copy: about 1.6 µs a change at 10 million members.
- A read is never quicker than the primary's queue, however idle the gateway is.
