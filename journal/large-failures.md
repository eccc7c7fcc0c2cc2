# Large failures at full size

## The questions

1. On 200 nodes under the game's 600,000 operations a second, is anything lost in a rolling upgrade from 0.4.0, the loss of a zone, or a power cut of every machine? How long does each stall?
2. Are healthy primaries still handed over? An earlier run [did that 1,278 times](full-size.md#what-changed).
3. Does the cluster grow to 1,000 nodes under load, and survive the loss of a zone then?

Twelve nodes on one machine passed the first three faults. One machine can't run 200 under load, nor fill a network with their reconnections.
The smallest layout that carries the game is [the usual one](where-time-goes.md#method), in three zones.

## A first cluster was starved

Its hosts withheld a core from the median server, and 3.6 of 6 from the worst. The bare echo fell 7 s behind at the board's machine, and so did 0.4.0, before the upgrade began.
We had started the upgrade without reading the echo's result. It reached 47 of the 51 machines while the board served a quarter of its updates. No reply was wrong, but the run was not verified, and we gave the cluster back.
The second try upgrades at half the rate, since 0.4.0 has no edges to take the board's packets.

## The second cluster

It ran 0af30b6d, on 51 machines of 6 cores with four nodes each, three controllers and 40 generators of 4 cores. The board had 5 million members, beside 4 million players. Machines were 2 ms apart.
These hosts also withheld CPU: 0.8 core from the median server, and 3.7 from the worst. The echo kept up, with a median of 6.6 ms, but its p99 was 1,430 in its one run of 6 s. **So the tails below are mostly the hosts'.** Every row is one run, in the order shown.

| run | load | updates: half, 99%, last, in ms | longest gap in updates |
| --- | --- | --- | --- |
| No fault, in the 8 s before the last machines lost power | 600,000 | 22 to 28, and 104 to 146, by the second | |
| Rolling from 0.4.0, for 170 s | 300,000 | 12, 87, 754 | 59 ms |
| A zone is cut off with the controllers' leader, loses power, and is back after 22 s; 85 s | 600,000 | 32, 342, 4,620 | 450 ms |
| Every machine freezes and loses power; 50 s | 600,000 | 29, 13,000, 19,100 | 10 s |
| 800 nodes join at once, and 60 s later a zone is lost for good; 130 s | 600,000 | 28, 3,750, 15,800 | 72 ms |

No request ended in an error. The whole board and every written player were compared after each of the four faults, with 64.3 million acknowledged writes at the end. Nothing was wrong.

- **The upgrade** took 4 s a machine, with `tallow status` between them. The load ended after the controllers and 31 of the machines. The last zone then restarted all at once, so **the level rose without load.**
- **The power cut** kept the nodes away for 4 to 6 s. Other keys served as soon as they were back, and the board 2 to 4 s later. Its backlog was gone 10 s after that, and the rest in 14.
- **The growth** added 100 machines of 4 cores with eight nodes each. All moves were done within 37 s, but they held only 53 MiB a node. The controllers changed their leader twice meanwhile, and updates waited up to a second at the median.
  There were 600 game servers, since each keeps a connection to every node, and a process could open 20,000 files.
- **With 1,004 nodes,** the lost zone had the board's primary. The p99 was 2 s for a few seconds, and the median was back at 28 ms within 3 s.
  A gap ends with any client's answer, and the cut took up to a second to reach all machines. So the gaps of both zones flatter.

### What stands in the way

| cores, at 600,000 with no fault | computing | kernel, with the tunnel | waiting for the disk | withheld | idle |
| --- | --- | --- | --- | --- | --- |
| The median server, of 6 | 0.8 | 2.2 | 0.5 | 0.8 | 1.6 |
| The median of the added ones, of 4 | 0.8 | 2.0 | 0.3 | 0.3 | 0.55 |

1. **A zone's load falls unevenly.** A node has few partners, so that its messages batch. After the loss, some machines led 40 partitions a node where others led 20.
   One such machine was also starved, and its requests waited 2 to 6 s for the rest of the run. That made the p99 of the other operations 3.4 s. Score updates were not among them.
2. **Primaries still change without a failure.** In the 25 s before the first zone was lost, 15 nodes were relieved for a slow disk or CPU, and none for silence. Over the whole 16 minutes it was 388 times.
   Their hosts were slow by the machines' own counters, so we can't call them healthy, but we have not shown that moving helped.
3. Fewer nodes a machine would cost less: the added machines spent as much on 40% of the requests.
