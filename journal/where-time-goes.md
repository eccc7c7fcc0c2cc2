# Where the time goes at full size

## The question

On 200 nodes with a board of 40 million, how far is a score update from the least wait that the machines allow, and what do they do meanwhile?
One machine can't answer that: its nodes share one disk and have no network. The layout is that of [the earlier runs](full-size.md), which is the smallest that carries the game.

## Method

50 virtual machines of 6 cores ran four nodes each, and 40 of 3 cores ran 3,000 game servers with the Go client. Machines were at least 2 ms apart, behind tunnels that use their own CPU.
The load was `tallow bench game --rate 600000`, which includes the finale's 20,000 updates and 10,000 reads a second on the board. There were 4M players. Each machine sampled `/proc` once a second.

**The hosts withheld CPU:** 25% of what the median server wanted, and 67% at worst. Generators lost as much, and were 0.7 s late at p99. So the tails below are mostly the machines'. Every row is one run.

## At ec9da4a4, before the new commit path and edges

The limit of an update is two round trips and one sync: 2 + 2 + 0.13 ms on idle machines. Under load it is the same schedule sent as `ECHO`, plus one round trip and that sync.

| a score update, ms | limit | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| `ECHO` in its place, 10 s | 2 | 11 | 62 | 800 | 1,300 |
| The game, 20 s | 4.1 idle; 13 by the echo | **44** | 156 | 1,260 | 3,600 |
| The same, from 600,000 new connections, with a killed machine and a move; 50 s | The same, and a gap of 0.13 s | **5,500** | 32,000 | 45,000 | 51,000 |

In the last row 43% of the updates ended in `TRYAGAIN`. No answer was wrong in any run: 16.7 million acknowledged writes were compared.

| a phase, s | limit | half of the machines | 90% | last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| Loading 2 GB of players and the board | About 5, which a restart takes to load that board | 23 | 24 | **168** | More work: one generator loads the whole board through one core |
| Moving the board, 916 MiB | 7, at the 140 MiB/s of an idle machine | | | 42 | The source's network was full |
| Comparing everything | Not counted | 24 | 25 | 27 | |

| cores of 6, during the game | computing | kernel, with the tunnel | waiting for the disk | withheld | idle | packets a second | disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The median machine | 0.8 | 2.0 | 0.2 | 0.9 | 1.8 | 44,000 | 50% |
| The board's primary | 1.2 | 2.6 | 0.2 | 0.2 | 1.8 | **82,000** | 45% |
| Its successor, in the collapse | 1.7 | 2.6 | 0.2 | 0.2 | 1.2 | **108,000**, its most | 50% |

**An update mostly waits.** By the primary's counters it spent 20 ms there, of which it ran for 0.003 ms, and a sync took 0.6. A read spent 15 ms there and needs no disk, so that is about the cost of a round trip to the backups,
which queues behind the clients' packets in one tunnel. The other 24 ms of the median lay between the game server and the primary, and the echo has 11 of them.

**The slowest were on the slowest machines.** A generator's own p99 was 184 ms at the median, and 3,160 at worst, and its correlation with that machine's withheld CPU was 0.63.

**The collapse was Tallow's.** It began before the kill, when all game servers connected at once to a primary whose host was withholding half of its cores. Two failovers later the board was on a healthy machine, and still served only 1,300 to 4,200 updates a second for 12 s.
That machine's network was full, and the clients made 5.4 million resends, against 25,000 in the run before. So we infer that its packets went on refusals, resends and the copy. The backlog had not cleared when the run ended.

### What follows

Machines were neither computing nor on disk, so the coordination must change. In order:

1. Keep clients' packets off the board's machine. Even the plain finale takes four fifths of what it can carry.
2. Make a refusal cost fewer packets than an answer, and bound retries.
3. Don't wait for the slowest backup, since one machine in ten is starved.
4. Load a board from many machines. That is only the benchmark's set-up, but it is the longest phase.

## At 912e1363, with the new commit path and overload rules

The same layout and schedule, on other hosts. They withheld 16% from the median server and 76% at worst, and generators were 55 ms late at p99. **The clusters differ, so the gain in the tails may be the hosts'.**
This build still wrote its log by [Linux AIO](one-write.md).

| a score update, ms | limit | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| `ECHO` in its place, from new connections | 2 | 10 | 35 | 1,150 | 2,100 |
| The game | 4.1 idle; 12.5 by the echo | **27** | 60 | 207 | 570 |
| From new connections, with a killed machine and a move | The same, and a gap of 0.13 s | **23** | 59 | 197 | 1,590 |

Nothing collapsed or was refused, and there were 49,000 resends. No answer was wrong in 17.1 million acknowledged writes. The board moved in 36 s.

| cores of 6, during the game | computing | kernel, with the tunnel | waiting for the disk | withheld | idle | packets a second | disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The median machine | 0.8 | 2.1 | 0.03 | 0.55 | 2.3 | 45,000 | 37% |
| The board's primary | 1.1 | 2.5 | 0.03 | 0.25 | 2.1 | **82,000** | 35% |

| at the primary, ms | in the socket | queues and hand-offs | its disk | **a backup's answer** | apply | all |
| --- | --- | --- | --- | --- | --- | --- |
| A typical update | 0.03 | 1.5 | 1.6 | **9.0** | 0.3 | 12.4 |
| The slowest 1% | **23.9** | 20.0 | 9.4 | 10.2 | 10.3 | 73.8 |

The median is now 2.2 times the limit by the echo. The slowest generators were again those that lost most CPU, with a correlation of 0.88.

**What stands in the way is still the primary's packets.** A backup's answer takes 9 ms, where it takes 2.2 [behind edges](#at-fffeecf5-with-both-mended) with a fifth of the packets.
**The controllers added no edge,** although the machine was past their threshold for most of three minutes. That [has been fixed](bugs/no-edges-for-a-finale.md). They also handed over groups of healthy primaries 326 times.

## The world event on small machines

**The question.** Do 24 edges of 2 cores carry the event to a primary of 4, and where does an update wait then? One machine has too few cores to run 24 copies, and no limit on packets of its own.

The board had 40 million members, and four nodes of 4 cores could hold it. 24 generators of 2 cores ran 3,000 stock cluster clients (`--target tallow-plain`). The rest of the game did not run.
Machines were at least 2 ms apart. The hosts withheld 0.1 to 0.2 core from the median edge and up to 1.3 from a backup, so an echo had a p99 of 55 ms. Every row is one run of 10 s.

### A first try, at e127d33e

- **Filling 24 edges took 10 minutes,** with every machine idle. A fill waited for a round trip for each page, and only three edges were sources.
- **The event collapsed at 200,000 a second.** A read behind its connection's unanswered write was relayed, and went through the primary's log. Slower writes thus made more such reads: 0.9 for each update at that rate, and 1.45 at 400,000.
- Without edges, the finale alone overloaded a primary whose host withheld half of its cores.

Neither of the first two shows without real round trips. Our script ended these runs early, so they have no waits worth quoting, and were not verified.

### At fffeecf5, with both mended

An update's limit is three round trips and a sync, or 6.1 ms. A read's is four, since most edges pull through another: 8 ms. With the echo's 5.2 ms for the first trip, they are 9.3 and 11.2 at the full rate.

| operations a second | update: half, 90%, 99%, last | rank: half, 99% | refused |
| --- | --- | --- | --- |
| `ECHO`, 400,000 | 5.2, 20, 56, 148 | | |
| The finale, 30,000 | **8.6**, 31, 64, 141 | 22, 66 | None |
| The event, 100,000 | 15, 39, 67, 136 | 25, 68 | None |
| 200,000 | **25**, 56, 125, 639 | 29, 115 | None |
| The same for 60 s, with a killed edge, a killed primary and a move | 38, 154, 889, 3,500 | 39, 1,240 | 1.4% |
| 400,000 | **324**, 856, 2,200, 5,700 | 317, 3,850 | Two fifths of the reads, and half of the updates |

No answer was wrong, and the whole board matched 5.2 million acknowledged writes. **Half of the event is carried, and the whole is not.** Past the limit it served 255,000 a second.

| a phase, s | limit | half | 90% | last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| Filling 24 edges | 11, for 0.85 GB over one link of 80 MB/s | 56 | 75 | 91 | Waiting for others: an edge is a source only once it is full |
| Moving the board, under load | 11, likewise | | | 33 | Not traced |

| cores, at 200,000 | computing | kernel, with the tunnel | disk | withheld | idle | packets a second |
| --- | --- | --- | --- | --- | --- | --- |
| The primary, of 4 | 0.7 | 1.15 | 0.04 | 0.06 | 2.0 | 17,000 |
| The median edge, of 2 | 0.3 | 0.7 | 0 | 0.14 | 0.9 | 14,000 |
| The same edge at 400,000 | 0.35 | 0.85 | 0 | 0.13 | 0.6 | 18,000 |

Edges have cured the primary's packets. These are its stages and one edge's, in ms, from `INFO stages`:

| at 200,000 | typical | slowest 1% |
| --- | --- | --- |
| An update at the edge, **behind its connection's earlier reads** | **10.5** | **54.5** |
| From the edge to the primary and back | 7.6 | 10.6 |
| Within that, at the primary | 3.7, of which 0.6 is its disk and 2.2 a backup | 14.6 |
| A read at the edge, **for its pull** | **19.3** | |
| The read itself, with the changes before it | 1.9 | |

### What stands in the way

1. **Reads wait for pulls, and updates wait for reads.** A pull takes 3.6 ms at the primary, and 19 at an edge two levels down. Each level keeps one pull in flight, so a read waits for the rest of one and the whole of the next, at each level.
   Several in flight would bring that near three round trips. An update need not wait for it at all, if the copy can answer the earlier read from before that update ([the design](gateway-copies.md)). This is the largest stage even in the plain finale's slowest 1%: 51 ms of 57.
2. **An edge is full at about 11,000 requests a second,** with 0.6 of its two cores idle. At 400,000, requests lay for 122 ms in its sockets, and replies waited for 50. We infer that its one event loop is the limit, and refusals then add 9.7 million resends.
3. Waits were long, and some requests refused, for 17 s after an edge was killed, in which the primary was killed too. That is not traced.

Tallow's own work at the primary is not the limit: it was half idle at every rate.

## The event again, with pulls in flight

**The question.** Pulls now overlap, and updates no longer wait for reads. Do the same 24 edges carry the whole event, do reads grow in step with 2, 4 and 8 edges, and do the controllers add edges by themselves?
One machine can't run 24 copies of 40 million members, and its imitation of a small machine's network hid both faults of the first try.

The layout was as before, on other hosts: an echo took 8.7 ms, and 51 at p99. Every row is one run of 8 to 10 s, with the updates' median and p99 in ms.

| build | 100,000 a second | 200,000 | 400,000 |
| --- | --- | --- | --- |
| fffeecf5, from above | 15, 67 | 25, 125 | 255,000 served |
| 3e6e4f2c, whose marks failed within a second | | 64 to 117, and 920 to 1,440, with refusals | 285,000 served |
| 0d9a1596, with that mended and the tree off the core | 21, 59 | 38, 225 | 345,000 served |

So more is served, but **the waits at 200,000 are no better than before.** The wait behind a connection's reads fell from 10.5 ms to under 1, and the primary took it over: its core was 56% busy at 25,000 updates a second, and 86% at 50,000.
Its profile is flat, with 31% in the engine, 15% in fetching ahead and 11% in marks and pulls. It had 1.25 idle cores of 4, yet a write to a disk that syncs in 0.15 ms took 4.3. So we infer that its threads queued behind the tunnel's.
We gave that cluster back before fetching its last five runs, and lost them. The board matched all 6.9 million acknowledged writes.

### With a primary of eight cores, at cd48fbb3

**The question.** Is that the code, or four cores shared with a tunnel? The backups kept four. Machines were 3 ms apart, and an echo took 5.9 ms, and 44 at p99. An update's limit is about 12 by that echo.

| edges | operations a second | update: half, 99%, last | rank: half, 99% | |
| --- | --- | --- | --- | --- |
| 24 | 200,000 | 16, 103, 193 | 19, 113 | |
| 24 | 300,000 | 41, 676, 1,400 | 46, 692 | The edges had 103 to 233 clients |
| 24 | 400,000 | 100, 8,360, 10,400 | 107, 8,360 | |
| 32 | 200,000 | 26, 95, 264 | 30, 101 | From here on, [dealt evenly](bugs/uneven-edges.md): 93 to 106 clients |
| 32 | 300,000 | 38, 224, 434 | 43, 231 | |
| 32 | 400,000 | **61, 811, 1,080** | 67, 823 | All served, and none refused |
| 8 | 80,000 | 19, 88, 182 | 22, 97 | |
| 4 | 40,000 | 22, 79, 177 | 24, 86 | |
| 2 | 20,000 | 19, 88, 136 | 22, 94 | |

The last three show equal waits at an equal load for each edge, and not each size's highest rate. The even deal and the eight more edges were not timed apart.

| cores, at 400,000 with 24 edges | computing | kernel, with the tunnel | disk | withheld | idle |
| --- | --- | --- | --- | --- | --- |
| The primary, of 8 | 1.9 | 2.5 | 0.15 | 0.05 | 3.3 |
| A backup, of 4 | 1.2 | 0.8 | 0.1 | 0.01 | 1.75 |
| An edge, of 2 | 0.5 | 0.9 | 0 | 0.2 | 0.4 |

With 32 edges an update spent 6.7 ms at the primary, and 27 in its slowest 1%. **The edges are now the limit.** Each computes for about half a core, of which half is applying changes, and the kernel and tunnel take 0.9. The slowest were among those that lost most CPU, up to 0.55 of a core.

**With faults it does not hold.** In 90 s at 400,000, an edge was killed, then the primary, and the board moved back. The gap was short, but 3.4% of the requests were refused, and the p99 was 9 s. One starved edge fell behind, lost its copy, and then served almost nothing for 85 s.
That was [a livelock of refusals](bugs/resends-refused-for-good.md), which is mended but has not been on a cluster since. All 15.6 million acknowledged writes were exact.

### What stands in the way

1. An edge applies every change, whatever its share of the reads, and has no way to hand clients to a less busy one. So the most starved machine sets the tail.
2. A primary of four cores can't serve 24 edges' pulls beside the updates. Each edge also costs it 23 bytes for each change, or 70 MB/s in all.
3. Filling 24 edges still takes 100 s.

## The game on 200 nodes, with edges

**The question.** Do the controllers now give the finale's board edges, what does that do to an update's wait, and are 10,000 matches a second carried? The layout is that of the first runs on this page.

This is 70285af2. **The board had 5 million members,** since we gave the nodes too little memory for 40. Machines were 3 ms apart. The hosts withheld 0.03 core from the median server and 2.8 at worst, and generators were 160 to 180 ms late at p99, so the tails are again mostly the machines'. Every row is one run.

| a score update, ms | limit | half | 99% | last |
| --- | --- | --- | --- | --- |
| `ECHO` in its place | 3 | 18 | 179 | 346 |
| The game, 15 s | 24 by the echo, through an edge | **51** | 301 | 1,090 |
| With the primary's machine killed and a move, 20 s | The same, and a gap of 0.13 s | **46** | 305 | 1,110 |

The controllers opened three edges by themselves. Nothing was refused, the longest gap was 125 ms, the move took 10 s, and all 11.9 million acknowledged writes were exact.

| cores of 6, during the game | computing | kernel, with the tunnel | waiting for the disk | withheld | idle | packets a second |
| --- | --- | --- | --- | --- | --- | --- |
| The median machine | 1.0 | 2.55 | 0.16 | 0.03 | 2.05 | 44,000 |
| The board's primary | 1.3 | 2.7 | 0.12 | 0.03 | 1.9 | **47,000**, where it had 82,000 |
| The highest of any machine | 1.4 | 3.0 | 0.44 | 2.8 | 2.75 | 65,000 |

An update spent 9.3 ms at the primary, 6.2 of them for a backup, and 32 in its slowest 1%. Those were 12.4, 9.0 and 74 without edges.
**But its whole wait is no shorter.** It is 2.8 times the echo's, as it was without edges, since an edge is one more trip through a busy machine's tunnel. What edges gain here is room at the primary.
The controllers' logs have 27 replacements of a node's primaries, the killed machine's among them. Matches were not run, since their benchmark can't be spread over machines.

## The whole event for 15 minutes

**The question.** Is every answer right through 15 minutes of the whole event on 40 million members, with a killed edge, a killed primary and a move? Do [busy edges' fewer packets](busy-edges.md) shorten the tail, and does a starved edge now recover?
One machine can't hold 32 copies of that board. The layout is the smallest that has carried the event: 32 edges of 2 cores, and 8 cores for each node that may lead.

This is bd1d0942, with 32 generators of 2 cores and 3,000 stock clients. Machines were 3 ms apart. One of the 32 edges had 8 cores, and was later the target of the move. Every row is one run.

| a score update, ms | limit | half | 99% | last |
| --- | --- | --- | --- | --- |
| `ECHO` in its place, at 400,000 | 3 | 4.1 | 168 | 438 |
| 200,000 a second, 10 s | About 10 by the echo | 19 | 610 | 1,110 |
| 400,000, 20 s | The same | **25** | 3,700 | 5,470 |
| 400,000, 15 minutes, with the faults | The same | **67** | 26,200 | 354,000 |

The median at the full rate was 61 ms on the last cluster, whose echo took 5.9. The tail is worse, and two starved edges had all of it.

**Every answer was right.** All 40 million members matched 84.1 million acknowledged writes, and 411 more had no known outcome. But 7% of the requests ended in an error, nearly all of them `TRYAGAIN`.

| seconds | what happened | served a second | the median second's p50 and p99, ms |
| --- | --- | --- | --- |
| 0 to 120 | A backlog in the first minute, which cleared | 390,000 | 34 to 188; 315 to 3,600 |
| 120 to 360 | The most starved edge is killed. Another falls behind, and loses its copy at 302 | 396,000 | 33 to 58; 1,800 to 42,000 |
| 360 to 600 | The primary is killed. Its successor's host withholds a core | 313,000 | 250 to 460; up to 154,000 |
| 600 to 720 | The first primary leads again. The board moves, which takes 134 s | 380,000 | 30 to 250; up to 123,000 |
| 720 to 900 | **We drained the two edges that had lost their copies** | 401,000 | 44 to 62; 250 to 24,000 |

| cores, in the 20 s at 400,000 | computing | kernel, with the tunnel | withheld | idle | packets a second |
| --- | --- | --- | --- | --- | --- |
| The primary, of 8 | 1.6 | 2.95 | 0.02 | 2.7 | 32,000 |
| The median edge, of 2 | 0.5 | 0.8 | 0.16 | 0.44 | 8,900 |
| The most starved edges | | | 0.9 | | |

### What stands in the way

1. **Clients can't leave a starved edge.** One lost 0.7 to 1.25 of its two cores for ten minutes. It fell behind, had to fill its copy again, and then served 1,500 requests a second while it refused from 10,000 to 100,000. It was no livelock, but the edge stayed open.
   Draining it and one like it ended the refusals within a minute. [Weights for edges](busy-edges.md#not-built-leaving-an-edge-that-is-behind) would do that unasked. We also weighed closing an edge that has to fill again, but by then its clients have waited 30 s.
2. **The primary has no slack.** With one of its eight cores withheld, it served about 310,000 a second. We infer that its one core for the board was among those that waited.
3. Comparing the board took 200 to 480 s, since each shard replays the whole schedule.

## The event with the Go client, before the work on edges and the core

**The question.** All stock clients of one host now use one edge, so 32 generators must use the Go client to spread over 32 edges. What are an update's waits then, and on what do a real edge and the primary spend their CPU?
One machine has neither the cores for 32 copies of the board nor a cost for packets. The layout is the last one's, and the runs are short.

This is f98c7edf, on 40 million members. The generators had 3 cores, and machines were 2 ms apart. The echo went to the edges, from 3,000 plain connections. Every row is one run, and none was compared with its ledger.

| ms | update: half, 90%, 99%, last | rank: half, 99% | refused |
| --- | --- | --- | --- |
| `ECHO` at 400,000, 20 s | 2.8, 9.5, 31, 139 | | |
| The limit: that echo, two more round trips and a sync | 7, 14, **35** | | |
| 200,000 a second, 15 s | 15.5, 30, 86, 301 | 18, 144 | None |
| 400,000, 60 s | 27, 68, **162**, 942 | 39, 1,450 | None |
| 400,000, 150 s, with a killed edge, a killed primary and a move | 25, 77, **352**, 5,470 | 42, 2,800 | 0.4% |

Filling the edges took 83 s, and the move 31.

| cores, at 400,000 | computing | kernel, with the tunnel | disk | withheld | idle |
| --- | --- | --- | --- | --- | --- |
| The primary, of 8 | 2.0 | 2.8, of which 1.5 is polling | 0.1 | 0.35 | 2.6 |
| A backup, of 8 | 0.8 | 0.4 | 0.07 | 0.03 | 6.8 |
| The median edge, of 2 | 0.5 | 0.8 | 0 | 0.12 | 0.5 |
| The most starved edge | 0.35 | 0.55 | 0 | 1.0 | 0.13 |

| at the primary, ms | waiting for the core | queues and hand-offs | its disk | a backup's answer | apply | all |
| --- | --- | --- | --- | --- | --- | --- |
| A typical update | 0.1 | 3.6 | 1.6 | 2.7 | 1.2 | 9.2 |
| The slowest 1% | **47** | 6.3 | 3.5 | 2.7 | 7.7 | 67 |

**The slowest updates waited for the primary's core,** which was 82% busy on average, so that each peak left a backlog. The slowest reads were probably at the starved edges, none of which was barred.
Nearly all the refusals came before the first fault. An echo that we had sent to the primary by mistake had got it barred, and the board had gone to the one backup whose host then withheld two cores. It stayed there for 35 s.

## The event with resting edges and a lighter core

**The question.** Slow edges now rest, marks and updates cost the core less, and fills pass down a chain. Do those bring an update's p99 within twice the limit, and does the whole event then hold for 15 minutes, with a killed edge, a killed primary and a move?
Only separate machines starve one by one, and one machine can't hold the 32 copies. The layout is the last one's.

The short runs are of 2c4e6380, and the long one of 58b2ee73, which differs little. **The hosts were others than in the last run,** but their echo was about the same, and they withheld about as much. Every row is one run, from 3,000 Go clients.

| ms | update: half, 90%, 99%, last | rank: half, 99% | refused |
| --- | --- | --- | --- |
| `ECHO` at the edges, just before the long run, 15 s | 3.4, 11, 32.5, 135 | | |
| The limit: that echo, two more round trips and a sync | 7.5, 15, **37** | | |
| 400,000 a second, 60 s, after an echo of 35 | 25, 56, **98**, 1,200 | 44, 780 | None |
| 400,000, 15 minutes, with the faults | 19, 42, **75**, 852 | 36, 212 | None |

**The p99 is 2.05 times the limit, where the aim is twice.** The echo moved between 31 and 35 in three runs, so that miss is within the noise. The median is 2.5 times its limit.
All 40 million members matched the 100.3 million acknowledged writes of all these runs, and no reply was wrong. Stock clients have not been run at this size since [one host uses one edge](one-table.md).

| seconds | what happened | an update's p99 in each 15 s, ms |
| --- | --- | --- |
| 0 to 120 | Nothing, but up to three edges rest | 70 to 98 |
| 120 to 360 | An edge is killed, and starts again a minute later | 66 to 78 |
| 360 to 600 | The primary is killed, and starts again after 20 s. One generator's longest gap was 88 ms | 66 to 97 |
| 600 to 660 | The board moves to a new node | 71 to 107 |
| 660 to 900 | Nothing | 65 to 83 |

| a phase, s | limit | half | 90% | last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| Filling 32 edges [down a chain](chains.md) | 11 | 34 | 44 | 52 | Not traced. It took 83 before |
| Moving the board, under load | 11 | | | 60 | Not traced. It took 31 before, and edges were filling at the same time |

| cores, in five minutes before the primary's death | computing | kernel, with the tunnel | disk | withheld | idle | packets a second |
| --- | --- | --- | --- | --- | --- | --- |
| The primary, of 8 | 1.9 | 3.2 | 0.2 | 0.35 | 2.3 | 35,000 |
| A backup, of 8 | 0.9 to 1.15 | 1.0 | 0.2 | 0.04 to 0.4 | 5.3 to 6.0 | 5,000 |
| The median edge, of 2 | 0.6 | 0.85 | 0 | 0.13 | 0.45 | 15,000 |

In the run of 60 s the primary's core was 62% busy, where it had been 82%, and its machine spent 1.8 cores on polling. These are its stages then, and those of three busy edges in the long run.

| ms | typical | slowest 1% |
| --- | --- | --- |
| An update at the primary | 4.6 | 27.5 |
| Of that, waiting for the core | 0 | 1.9, where it was 47 |
| Of that, a backup's answer | 2.6 | **18.3** |
| An update at an edge, in its socket and connection | 0.7 to 1.6 | **17 to 50** |
| From the edge to the primary and back | **14 to 20** | 36 to 57 |
| A read at an edge, for its pull | 15 to 20 | 22 to 55 |
| A read at an edge, for the changes before it | 7 to 33 | **60 to 155** |

### What stands in the way

1. **Edges are nearly full in the peaks.** An edge and its tunnel use 1.45 of two cores on average, and the rate doubles in a peak. The way to the primary and back takes 14 to 20 ms, of which the primary has 5 and the network 2. We infer that the rest is spent in the edge's queues for a core, and in the spacing of its batches.
   In one edge's profile, applying changes took 0.31 core, which was half of the process. A fifth of that was in `equalRun`, which searches among equal scores.
2. **The slowest updates at the primary wait for a backup.** The backups' hosts withheld 0.14 and 0.28 core in that run.
3. On average 1.6 edges rested, and four at most. A spare node takes the place of one that stays slow, so the slowest few machines took turns, and each turn cost a fill of 20 to 34 s.

**A wrong guess.** On one machine, a `QuietAfter` of 12 ms had [cut the p99 to a third](resting-edges.md#the-go-client) where all edges stall. Here it collapsed the event at once: half the rate or less was served, waits reached 78 s, and nearly 3% of the requests ended in an error.
Healthy edges take longer than the 48 ms after which such a client leaves, and we infer that the clients then crowded the primary, which was barred for its packets. Nothing bounds how many clients leave at once, so a long stall of many edges may do the same at the default. That has not been tried.
