# Room for a hot partition

At full size, score p99 was 6.8 ms with the board moved by hand to a roomy machine, and about 21 ms where it fell. The balancer knew nodes, and not machines. It also never undid a clearing:
after a bulk load, five nodes led from 552 to 995 partitions each, and the busiest limited the game.

## A measure of room that does not chase itself

The obvious measure is a machine's idle cores. But the board's own machine is always the busiest, so the board would move for ever. Room is instead the cores that other programs leave, less the median node's
use for each node there. That is the same wherever the board is, so a second plan agrees with the first. The primary is chosen before the backups and without regard to them, for the same reason.

Primaries are spread by one pressure: a node's own load, plus its machine's for each two cores. Each step lowers a sum of squares. A hot partition also reserves room at all three replicas,
but never pushes more than a quarter of the other load onto the remaining machines. Bytes follow memory through a handicap on each node's weight, which left the planner's search as it was.

## Machines come in cliques

I expected the backups' machines to be cleared like the primary's. In a plan for twelve machines of four nodes they kept 329 primaries of a fair 341, and lowering the trigger changed nothing.
Two thirds of a machine's partitions lie on the same three machines, so those three had nowhere to pass anything. A backup's room now counts what it shares with the primary's machine.
In that plan both backups then moved, the primary's machine kept one primary, and a backup's kept 254.

## Load that comes and goes

Smoothing alone forgets a bulk load only after a minute, and follows a square wave for ever. A partition that falls quiet now keeps its load for 5 s, and twice as long after each relapse.
A hundred spells of 16 s on and 16 s off count as three coolings at most.

## On separate machines

The next section describes the machines. Each cell is the median of the seconds' score p99, in ms, in one run. The primary's machine died at 77 s.

| run | 10-20 s | 20-30 s | 40-50 s | 50-60 s | 60-74 s | 82-90 s | 90-100 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| By hand | 20 | 16 | 12 | 20 | 25 | 20 | 21 |
| Balancer, planning every 10 s after 8 s of heat | 3,662 | 9,175 | 424 | 12 | 11 | 14 | 20 |
| Balancer, planning at once after 6 s of heat | 200 | 21 | 15 | 14 | 19 | 21 | 26 |

The last run also had the shedding of overload, which is probably why its copy was not starved, so the two rows do not show what the earlier plan gains by itself.
The runs differ by more than the 1.25 times that was the aim, with the same placement. They show that the balancer ends where the hand did, and no finer.

An earlier try measured nothing. Its load generators sent 45,000 requests a second each through their tunnels, and the controllers, which shared those machines, elected a new leader every few seconds.
Each new leader starts its watch of the load afresh, so the board never moved.

## Again, at the full rate

Fifteen machines: twelve of 3 cores with three nodes each, and three of 6 cores with two. The finale ran at 30,000 a second from 1,200 game servers, beside the game at 24,000.
`ECHO` alone had a p99 of 6 to 8 ms, since the network's tunnels used the machines' own cores. Each cell is the median of the seconds' p99, in ms, in one run.

| the board starts on | until it has moved | then | after its primary's machine dies |
| --- | --- | --- | --- |
| The three large machines, pinned by hand | | 16 | 17 |
| The same, again | | 18 | 20 |
| Three small machines | 189, for 40 s | 20, and 22 from 60 s on | 30, with one backup left, on a small machine |
| Two large machines and a small one | 22, for 50 s | 15, and 17 from 60 s on | 15 |

A small machine could not carry the board, and refused a good part of the finale until it had moved. The copy began only after 27 s. The board's primary had changed at 8 s, which restarted the wait for plans to agree,
and the clearing of its machines then put the next plan off by 10 s. Both are mended, but the mended build was not timed from a crowded start: in both tries the board had left before the load began.

## Not done

- The old balancer was not run on those machines, and nor was a cluster with no roomy machine.
- Only two of a hot partition's replicas move at a time. If there are just two roomy machines, a failover leaves the board committing through a crowded one.
- A node on a machine that runs other programs gets as many primaries as its cores suggest. Only hot partitions avoid it.

## The rules that came of it

A partition is hot at 1,000 operations a second and eight times the mean. It is never copied for balance, even by a round that began earlier.

| when | what the balancer does |
| --- | --- |
| After about 10 s of heat | If another machine has three quarters of a core more to spare, the primary moves there, and the first backup to the next best. It copies two replicas at most, once a minute. A pinned partition stays. |
| If it is crowded again within 10 minutes | That must last 32 s before a second move, and 4 minutes before later ones. |
| Once it has moved, or after 30 to 40 s | It moves other primaries off its replicas' machines, most of all off the primary's, if that relieves a machine of 500 operations a second. |
| After a failover | It stays with its new primary, unless the other replica has clearly more room. That machine is cleared in turn. |
| 5 s after the heat has gone | It no longer counts as hot, so the primaries are evened out again 30 s later. Each time that the heat returns within 30 minutes doubles the 5 s, up to 10 minutes. |

A machine's spare cores are those that its nodes may use, less what other programs take, what as many nodes use elsewhere, and other hot replicas. Three are enough. A backup also avoids
a machine that shares most of its partitions with the primary's, since neither could then pass primaries on. Nodes measure this themselves, so give all nodes of a machine the same `--machine` and the same cores.
