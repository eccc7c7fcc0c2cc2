# Machines that limp

## Problem

A dead primary was replaced in 80 to 200 ms, and a sick one never. Under the full finale, 20 s of each fault on the board's primary caused no handover:
a fifth of the CPU gave a score p99 of 3.9 s, a disk capped at 200 operations a second 100 ms, 3% loss 210 ms, and 25 ms of delay a p50 of 54 ms.
A hung store kept its partitions too, since only the log's syncs were timed.

## Prior work

Only excerpts of these were read, and not the papers.

- IASO (the abstract of a talk at IISc, csa.iisc.ac.in, event 401) and Perseus (micahlerner.com, 2023/04/16) detect fail-slow machines and drives in production. IASO is peer-based, and so are we.
- Copilots (the syllabus of its OSDI '20 talk, classcentral.com) tolerates one slow replica by ordering commands in two logs. That needs no detection, but would have been a new protocol.
- TiKV scores each store from 1 to 100, and evicts its leaders at 80 if it is the only slow one (pingcap/docs, pull 15220). It later added a minimum recovery time (tikv/pd, issue 7156), which is our probation.
- CockroachDB can move its log to a second disk during a stall (cockroachlabs.com, "WAL failover"). A stalled disk once kept it from transferring leases (cockroach, issue 81100). So our hung disk shows in heartbeats, and a limping primary need not finish anything in order to leave.

## Design

**Measure causes, not latency.** The first plan had peers time their answers and accuse the slowest. But the board's primary is always the slowest to answer,
since it is the busiest, and moving the board would move the verdict with it. So each sign leaves out what the node's own load explains. That plan was dropped on paper.

**A node judges itself.** It has its peers' levels from pulses that ride on frames that leave anyway, so judging costs no packet, and the controllers count no accusations.
A node that is too sick to report is silent, and fails over as before.

**One link can't tell which end is at fault.** Delay and loss count only where the paths to several machines share them. For loss we first meant to take the second-worst link.
But in the finale only two links carry much, and in the game each of a dozen carries too little to show 1%. So links are pooled, less the worst quarter.
The counts come from `TCP_INFO`, less the retransmissions that the receiver reported as duplicates.

**A limping primary does not drain.** An ordinary handover gives up after 75 ms, which a node with 35 ms syncs, or one that runs for 20 ms in 100, can miss every time.
It sends off its log and resigns. The seal was always what made a handover safe.

**Saturation looks just like a limp**: the primary's links are slow, and the backups' are not. A link that has dropped to 100 Mbit/s looks the same, and there a handover is the cure.
So the controllers try one, and if the symptom follows the load they stop.

**Limping is a notice, not a problem.** Everything serves and nothing is at risk, and a status that failed for 30 s after each blip would stop rolling restarts.

## Wrong guesses

- A late timer was excused by the process's CPU time divided by `GOMAXPROCS`, on the theory that its own work delays a timer only by filling every core.
  On a machine with a load average of 56, the board's primary was barred while the benchmark verified the board, with a frozen share of 18%. The likely cause is a garbage collection that had all of Go's processors and few real cores.
  Any CPU that is used while the timer is overdue now excuses it. That was the one verdict seen to be false.
  Three clusters that ran for 40 s at a load average of 110 to 140, one of them overloaded, had none.
- The first guard against circles gave the old primary 4 s to recover, and did not cover the early end of a probation. With every node's link capped at 40 Mbit/s the board changed hands 13 times in 40 s:
  the old primary's link stays full of its backlog for longer than that.
- With that mended it changed hands 19 times, now for silence: retransmissions leave gaps, and patience is earned by each primary anew. A peer that says its network is poor now gets the most patience at once. That left 4.
- The guard took any barred peer that had limped lately for the primary's predecessor. On real machines one backup was slow by itself now and then, and so excused a primary with 25 ms of delay. Only the node that handed the partition over counts now.
- A starved process was first reported as having a slow disk, since its syncs spanned its stops. Frozen time is now taken off them.
- The kernels at hand had no netem. The benchmark spoils packets in a TUN device instead, which is still beneath TCP.

## Committing on any two disks

Built as dd72042, and taken out in 0f6deee. It was smaller than feared, at about 35 lines. The commit point is the second highest of three, and the leader applies ahead of its own sync.
Write-back did not have to wait: data that is ahead of its log is committed, and a restart already treats it as it does a snapshot. It passed 15,000 seeds.

Score p99 in ms on the full finale, 8 server cores of a quiet 32-core machine with one disk, three alternating runs of 15 s. The standby was then always fed 2 ms late.

| rule | 1 | 2 | 3 | p50 in runs 1 and 2 |
| --- | --- | --- | --- | --- |
| R3: the primary and one backup | 6.1 | 4.3 | 3.3 | 1.04, 0.99 |
| Any two, with the standby as a hedge | 2.6 | 2.7 | 3.7 | 1.01, 1.00 |
| Any two, feeding both backups at once | 2.3 | 4.0 | 8.6 | 0.96, 1.06 |

The host took CPU from the sandbox in the third run of both kinds of any two. So the hedge probably shortens the everyday tail, by a third at the median, but the ranges overlap.

R3 stayed for then. Under any two, a primary that has restarted may lack committed entries, so its folder can no longer outweigh two empty backups (R6).
[commit-path.md](commit-path.md) later kept that clause for all but hot partitions, and took the rule for those.

## Primaries that changed with no fault

Every benchmark run had 15 to 17 "failover" lines after its bulk load, and one overload of the game had 642. The line named no node and no cause, so the first step was to log why each epoch ends.
I suspected the judging of slow nodes. The first run with reasons showed only the balancer, but the others turned up later.

| cause | evidence | cure |
| --- | --- | --- |
| A partition's smoothed load was an integer, and `(0-3)/4` is 0, so it never fell below 3 a second | After any load each node seemed to carry 2,457 a second, and the board's node gave away 818 idle primaries | A float. Load that has ended counts for nothing at once |
| The balancer acted on the first plan that wanted to | By reading: a bulk load beside a hot partition would do | Its plans must agree for 30 s, or 4 s for a hot partition's move |
| The game's board has 5% of the load, and reserved as much again on three nodes | 333 primaries moved, and the busiest node had 24% of the load before and after | The reserve shrinks with the partition's share of a node. Nodes must differ by 40%, not 25% |
| On a crowded machine the busiest node's own work delays its heartbeats | Two cores with four busy loops: the test of huge commands failed 4 times of 6 | Patience grows with the wait for a CPU that most nodes share: 0 of 5 |
| The same work delays its timers, so it looked frozen | A frozen share of 56% during a huge `ZADD`, where all threads waited ten times as long as they ran | Its CPU time is excused that many times over |
| A loop that waits in the kernel between close events delays Go's timers, and uses no CPU | On separate machines both idle nodes were barred in 4 trials of 4, once they received probes | A late timer counts only if the loop had a gap too: 0 of 15 |
| A large write was excused only in the period in which it was appended, and a node's own threads could starve its main one | By reading | Both are now counted as load |

The 642 steps were not reproduced: a surge of ten times on six cores moved only the balancer's 333.

The wait for a CPU for each second on one turned out to be a good gauge of crowding even for an idle thread: it read 5 to 15 on two cores with a dozen busy threads, before and during the huge command.
My first version forgot it when a peer's pulses went stale, which is just when it is needed. At fifteen times the test still fails, since the write outlasts the 4 s for which a request may wait.

## Loss that all three replicas share

The link between two backups carries only heartbeats, so only the primary saw its loss, and it handed over once. Backups now probe their idle links. A first design, on paper, counted the probes at both ends.
Bystanders would then have reported loss too, raised the median, and hidden two lossy nodes of five. So only the sender counts them. A lossy backup now finds itself out as well.

The guard against circles had a hole: a node that took idle partitions from a limping one, and limped within 6 s, kept its own board for ten minutes. The load taken over must now be worth noting.

## Saturation, again

With every link capped, the guard against circles held, and the board still changed hands nine times in 32 s. The heir's backups went over 1.5 s without hearing it, and each later primary was deposed for silence before it could
say that its network was poor. The controllers now keep a primary that they hear and whose limp came with the load, until its backups have missed it for 10 s. Two runs of 40 s then had one handover each.

## A quota by cgroup

The board's primary was given 20, 50 and 80 ms in each 100, one trial each, with a 300,000-member board. It knew after 0.7 to 0.9 s, and score p99 in the third second was 9 to 13 ms, as before the fault on that busy host.

## Stalls

A killed primary was noticed after 26 to 119 ms, though its sockets close at once. They don't: Linux first frees the process's memory, and then closes its descriptors from the highest down.
In a small experiment with 3,000 sockets the highest closed after 3 ms and the lowest after 70 ms, and 600 MiB in small pages added 150 ms to both. Links between nodes now take high descriptors.
On 10 cores of a busy machine, with the data in memory files, the gap for a killed primary fell from a median of 156 ms (worst 202, 4 trials) to 64 (worst 108, 6 trials).
There a frozen backup cost 9 (31, 6 trials), a paused primary 168 (172, 4 trials), and one that was cut off 197 (311, 6 trials).

The 125 ms of silence was left alone, since any less trades for false failovers. One full restart on a busy machine took 5.1 s: up to 1.8 s to open the folders, 0.3 s to fail over, and 2.3 s to build the board.

Silence was the same on every link, but an idle link spends 50 ms of it between heartbeats. So a pause of 75 ms could depose a node's idle partitions, while its board waited 125.
Both now bear 100 ms. With 3,000 game servers, four pauses of the primary gave gaps of 151 to 214 ms before, and 137 to 174 after. That includes 30 ms of head start for the board's new primary, which was not measured alone.
The first try took the longest recent gap for a link's spacing, and the second let the idle peers' patience spread to the busy one. Both made it slower.

A restart spent 1.2 s inside Pebble's `Open`. With its log disabled Pebble still makes an empty log file, replays it, flushes, starts the compaction that is due, and waits for that. The file is now deleted first, and opening takes 0.1 s.
Members come from the disk in the order of the sorted set's hash table, so the table is now filled before the sort (1.0 s of CPU became 0.25), and four goroutines fill the leaves (1.0 s became 0.4).
What is left is reading the buckets, half of it in Pebble's merges, and sorting.

The trials of ten were run as four clusters at once on one 32-core machine, to save time. That was a mistake: the machine was full, the generators ran up to 250 ms late, and the worst gaps mostly show that.
The controllers acted on time in most trials. The stalls should be measured again with one cluster alone, and a starved primary too, where one trial still had a p99 of 2 s after its handover.

## A wait for a processor that passed for delay

On a host with ten times more threads than cores, the busiest of three nodes was barred for its network, on loopback. Its quickest round trip took 12.9 ms, while its thread waited 10 s for each second that it ran.
A turn's length was excused, but not the wait to begin one. Each of a period's five round trips is now excused a fifth of that period's wait. The price is that a delay below that goes unseen on a crowded machine.

The same test's false bars had a second cause, mended at the same time in eb4e273: a turn's length left out the serving of clients' sockets. That fix alone took the test from 11 failures in 15 runs to none.
The excuse above rests on one log and a unit test, and its gain by itself was not measured. The two overlap when a thread is preempted within a turn, so it may be worth taking out.

## The thresholds that came of it

[A later change](starved-primaries.md) added a sixth sign, and made slight limps wait.

Ten times a second each node measures itself, tells its peers, and compares itself with the median of its peers on other machines.

| sign | stands out above | not counted |
| --- | --- | --- |
| Share of time in which the process could not run | 4 times the peers', plus 6% | Time that its own work explains, also where all machines are crowded |
| Its main thread's wait for a CPU, for each second on one | 4 times the peers', plus 0.4 | Waits that fill under a quarter of the time, or that its own threads cause |
| Time that a sync of the log takes | 3 times the peers', plus 2.5 ms | The time that its bytes need at 400 MiB/s |
| Round trip to most other machines | Twice the peers', plus 3 ms | Time spent inside either node. The usual distance to another zone |
| Packets lost to or from most other machines | 4 times the peers', plus 0.1% | Packets that were sent twice only because the receiver was busy, or because the link was down for 500 ms or more |

The second and the last are measured only on Linux. A node limps once a sign has stood out for half a second longer than it has not.
One pause, however long, is not enough. A node needs peers on two other machines, and nobody limps when most are slow.
A backup with one busy link cannot tell whose packets are being lost. So at a sign of loss it sends up to 4,000 empty frames a second over its idle links, for 2 s or for as long as those are lost too.
It spares a link that loses over 3%, which may be full.

Where many machines lack CPU in turns, a node is barred for that only after 10 s. That takes three other machines, and a twentieth of all, within two minutes.

The bar is lifted sooner by `tallow move --to` that node, or when another node limps and has nobody else to hand over to.

If the new primary limps in the same way within 6 s of taking over a twentieth of its load or more, and the old one recovers within 15 s, the load is to blame, as when it saturates a network link. The partition then stays where it is for ten minutes.
While the controllers hear such a primary, its backups must go 10 s without hearing it before it is replaced.
