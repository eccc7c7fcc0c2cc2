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

## What follows

Machines were neither computing nor on disk, so the coordination must change. In order:

1. Keep clients' packets off the board's machine. Even the plain finale takes four fifths of what it can carry.
2. Make a refusal cost fewer packets than an answer, and bound retries.
3. Don't wait for the slowest backup, since one machine in ten is starved.
4. Load a board from many machines. That is only the benchmark's set-up, but it is the longest phase.

## The world event on small machines

**The question.** Do 24 edges of 2 cores carry the event to a primary of 4, and where does an update wait then? One machine has too few cores to run 24 copies, and no limit on packets of its own.
