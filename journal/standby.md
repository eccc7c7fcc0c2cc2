# A home zone, and a standby

A studio that loses a region had to restore a backup, which takes hours. A standby is a second cluster that follows the first, and takes over at one instant
with its request IDs. [Regions](../docs/regions.md) is its manual, and [Failover](../internal/controlplane/failover/doc.go) has its rules, S1 to S7.

## The home

| way | verdict |
| --- | --- |
| A bar, "away from home", as for a limping node | Not built. A barred primary yields at once to any unbarred replica, so a zone that flaps would take every primary back each time. A node has one bar, which would hide a limp. And health, status and edges all read bars as faults |
| A new merit in each choice of a leader | Not built. The planner would balance primaries that are not the real ones |
| The planner puts replicas at home first in each target | Built (`placement/home.go`). Candidates, successors and the return after 30 s already follow that order, so applying a command gained no rule |

Two rules let a failover's heir stay for good, for a hot partition and in a repair. Both now make an exception of an heir that is away.
Once all of home is given up, the planner balances as if there were none. Edges got one more grade, between sound and limp.

A home moves no data. With more zones than copies, a later repair can take a partition's last replica out of it, and the status then says so.
After a jam, primaries stay away for two minutes: 2 of 3,000 simulated runs showed that, when the check allowed one.

## What a cut costs

The finale's p99 must stay within 10% with a cut each second. **[Two runs](#recent-entries-come-from-memory) put a whole standby at 8% and 12%.** `scripts/cuts.sh` at first ran the finale and the game together, without and then with an archive,
on 8 shared cores at a load of 300: five nodes, 5,000 operations a second of each, for 15 s, with data in memory. The update p99 was 21 ms without and 25 with,
in one pair whose generator was 6 and 9 ms late, so both are void. Run it on a quiet machine before building, in both orders.

The same run counted, with a probe in `Ends.Resume` that noted each hold's length and the entries that would have committed but for it:

| | |
| --- | --- |
| Holds, of four nodes in five | 88 |
| Their length | 2.4 ms at the median, 6.0 at p90, 7.1 at most |
| Entries that they delayed | 49, of roughly 20,000 at those nodes: a quarter of a percent |

The node that logs most is never held (C1), so one hot board pays only for the archiver's reads. A second board pays as any other partition does.
A hold of *h* ms each second delays at most *h* in a thousand of a node's writes, by *h* ms at most. So it reaches their p99.9 here, and their p99 only from about 10 ms.
On 200 nodes [holds took 18 ms](archive.md), which would add up to 8 ms to that p99. There, cut every two seconds.

**A cut without holds** can keep blocks whole. Every step and vote would carry the highest cut number that its sender has seen, and a primary would note its ends before it logs one with a higher number.
A `Decide` is then never in a cut without its `Prepare`s, nor a `Finish` without its `Decide` or its predecessor (G2). But plain clients carry no number, so such a cut can have a client's later write without its earlier one.
That is not one instant, and it changes every step's format. Keep the holds unless a large cluster shows the need.

### On a quiet machine

`scripts/cuts.sh` at 672a30a4 gave these p99s of updates in ms, without and with the archive: 9.5 and 7.3, 5.0 and 6.0, and with the archive first 4.5 and 6.2. In a fourth pair the host withheld CPU, and two more runs failed or timed out while it did.
So the archive was slower in two pairs of three, by 20% and 38%, and faster by 23% in one. Runs of 10 s can't resolve 10%. **The limit is still not shown.** The script now freezes and thaws a whole standby many times within one run, which times the pulling too. That has yet to run on a quiet machine.

## The standby's design

It holds the source's logs **verbatim**, and has no leaders. Each of its replicas pulls for itself. Blocks need nothing more: locks, open shares and commit records are partition state, and the sweeper settles them after promotion.

**The other way** was to wrap the source's entries in ordinary partitions' logs. Repair and moves would then work unchanged, and the link would carry one copy instead of three.
But locks, grants, audits, message IDs and the halt after a panic all use an entry's position. So `serve` would need a second apply loop, and a leader a way to replace its own state.

## The control side

| first plan | built | why |
| --- | --- | --- |
| The instant lives outside the map, and new messages take each node its part | It is in the map, with its ends packed as varints | Delivery, eras, saving and rebuilds come free. Nodes save each instant before they act on it, so controllers that lose their folders keep it |
| The controllers name the next cut, and nodes say who lacks it | Nodes report what they hold, and the leader compares that with a queue of cuts | One round trip less, and a cut with a void end blocks nothing. The queue thins with age, so a standby 1,000 cuts behind keeps under 64 and still advances |
| Replicas apply only up to the instant | A horizon for those that have none to keep | A first copy can take hours, and its logs would grow meanwhile |
| A replica asks leave to take a new base | The map tells it to discard its copy, and only an empty one takes a base | No report can cross a permission. It also empties a new standby, whose own markers have the same positions as the source's |
| Promotion adopts the source's clock, in a new epoch | The standby keeps its clock, and only the logged epoch and steps are shifted | A new epoch under a leader that had not yet learnt the time let wrong clocks in |
| The standby is promoted, and the source then follows | The source follows first | The source alone then decides whether a switch is called off, by one compare-and-set |
| The standby's controller drives a switch | The command does | A stored wish to switch would fire when a broken link came back. The price is that a killed command leaves writes stopped until it is run again |
| `forget` empties a standby | It serves its copy | That may be the only one left. Without an instant it [still emptied it](bugs/forget-erases-an-old-source.md) in release 0.5 |

`follow` at first needed no flag at an old source, since `promote --accept-data-loss` had given up its last writes. But that consent is for a source that is gone, and one that is back may have the only copy of hours of writes.
The controllers now refuse any `follow` that may drop writes which its source lacks, and name them, until it has that flag too. That also covers a second standby that was ahead of the promoted one, and one whose source has gone back to old folders.
An old source is refused even if it took nothing after the instant. Its map can't show that, and its restart has logged markers anyway.

A fresh cluster is closed and counted as for a restore before it follows, so no write slips between the count and the discard.

With 4,096 partitions and 126,000 keys, on eight shared cores and loopback, `follow` took 3.1 s, and the whole `promote` command 1.1 and 1.4 s. With 64 partitions it took 0.2 and 0.3 s.
Idle at 4,096, the standby's leading controller used 14% of a core, and each node of either cluster 11 to 15%. Each node is sent all ends and routes every second, which has not been tried on 200 nodes.

### What the simulator found

`testing/sim` follows a scripted source under its usual faults, and promotes at a random moment. Each partition must go on from the source's history up to one cut. Nine broken rules are each caught within 100 seeds.
A tenth, a late report of a discarded copy, was not caught in 5,000, and has a unit test. Searches of 20,000 to 30,000 seeds showed these:

| fault | fix |
| --- | --- |
| A horizon's end may be void, and a replica applied by its number past a later cut that it had reported | The limit is a position |
| `serve` kept decoded entries by position across a discard, and ran one of the cluster's own as the source's | It drops them with the copy |
| Cutting back to the instant voided a sync under way. With no entry to follow, the replica never greeted its leader | The cut notes the sync again |
| A folder copied between saving the map and deleting the copy brought the cluster's own data back | A folder from before a discard is discarded again |
| A move waited for its whole target to hold the instant at once, but that advances as soon as a majority does | A majority of the target holds it, and the rest have lately |
| Two hopeful copies on one machine kept the lost holders from ever being refilled | Machines are counted |
| Going from five copies to three and back left three replicas that needed all three for an instant, one of them the old instant's last holder | A majority is never all |
| A redirect took a set to have a backup, and a rise of the quorum waited for the set to change | Both are mended |

The last search, of 50,000 seeds, passed.

### Two whole clusters

The scripted source has one history, so it could not show [a failback that mixes two](bugs/failback-mixes-two-histories.md). `TestSeedsAsAPair` runs two simulated clusters on one scheduler, each with its own controllers, through switches, disasters, forced recoveries, refills and failbacks that are called off.
Each promotion must go on from the other's digest at the instant, a switch must keep every answered write, and a standby that is free of doubt must come to serve. With rule S7 broken, the third seed fails.
Its load is light and its chunks are large, so that replicas can catch up. A second reader ran 1,000 seeds with the usual settings, and paused the load in waits of over 5 s. None lost a write, and 13 ran out of patience for an instant. The four that were traced had chunks of one entry and the heaviest load, and their replicas were still advancing.

It found one fault, in new code: after `forget` without an instant, a node that had restarted counted as empty, and the partition waited for a recovery. It imitates the liaison, the cutter and the puller, and has no wrong clocks.

### Limits

- No cut succeeds while a source partition lacks a primary.
- A source's node serves until it or its controllers [hear of the promotion](bugs/old-source-serves-without-controllers.md).
- Standbys of one source know nothing of each other, so [two can be promoted](bugs/two-successors.md) while it is away.
- While a partition is copied anew, one replica alone holds the instant.
- A source that goes back to old folders is [not always noticed](bugs/standby-follows-a-rollback.md).
- Only `follow` compares the nodes' memory. A smaller node that joins later, or an old source after a switch, runs under the other cluster's limits.
- Edges are recruited only after promotion, so an event is overloaded until they have filled.

## The data side

The cutter and the follower of logs moved from the backup tool to `tap`, so archives and standbys share them. A request pays one test of a flag, and a request ID one comparison.

| problem | built | other ways |
| --- | --- | --- |
| The log can't cut back without writing a replacement | Promotion cuts in memory, and again after each restart, while the log's last generation is the source's | A new kind of record would change the log's format for one use |
| A source's forced recovery could reach the promotion's generation, and pulled entries then pass for new ones | Replicas take nothing above the generation that their controllers have seen | A margin of generations is only likely to do |
| An old source's uncommitted tail may differ from its successor's log | It applies only what it has pulled, or what lies before an end that it holds | Cutting it back to its commit would save a copy, in a case that needs a deposed primary at the switch |
| A move's newcomer lacks the log that a lagging reader needs | The reader asks the backups when the primary says so. Without that, one move cost three bases in the test, and with it none | Always reading backups would lag, since they hear of a commit only with later entries |
| One stream has chunks of thousands of partitions | They are posted to the core without waiting, within a quarter of the memory for entries | Waiting would cost a turn for each |
| Asking every replica four times a second costs the source three times the positions | Backups are asked every 2 s, only to keep their logs | |
| A resend after an hour must find its reply, or still run if it was lost | The IDs' time stands at the instant until one retention after the order. It is in the marker's settings, and covers kept IDs | A longer retention would not have covered those |
| In a switch, the successor runs every open pop | A primary takes verdicts until none is open, or an owner has had a second, and only then gives its end to a cut | A handover just passes them on, but its successor knows which were released |
| A worker in `BLPOP` at a gateway, or a subscriber, waited for ever at the old source | Both are ended. Other requests are retried as in a failover, so a client can wait out a promotion | |

Bases needed no flag for their stored replies: it is the backup tool that leaves those out, not the node.

### Drills

These ran on eight shared cores. The first has 80 ms between two network namespaces, by `scripts/delay`.

| | |
| --- | --- |
| 4,096 partitions, a board of a million and 50,000 players, from four nodes to three | `follow` took 48 s with eight bases at a time in each node, which is one round trip for each. There are now sixteen. From untrimmed logs it took 3 s |
| The lag there, under 100 matches a second | 0.5 to 1.4 s in seven looks of eight, and 2.8 s once. The cause of that one was not found |
| The whole `promote` of a switch there | 1.8 and 1.9 s |
| A promotion 45 s after the loss, with a retention of 20 s | Both resends counted once |
| Ten switches under twelve workers that pop without IDs | 52,000 jobs, none lost or repeated |
| Two pairs for 130 s each, which switched with a process killed, paused or wiped meanwhile, and lost their source every third time | Every score, wallet and digest exact |

A later check had 80 ms between two network namespaces, 32 partitions, and 48 game servers that sent about 2,500 events a second, one in six a match across three slots.
After each promotion the standby had to have a prefix of each server's events, with all that was acknowledged before the instant, and resends had to get their first replies.
Over a million events were exact, through some 100 switches and losses with a fault in most. A sudden loss cost 0.5 to 1.3 s, and a quiet switch paused writes for about 1.1 s.
It found [clusters that both served](bugs/two-successors.md), and [smaller faults](bugs/switch-faults.md).

**A standby's log has no bound but its disk.** While a source partition lacks a primary, the others' entries pile up unapplied. A cramped node stops pulling, and can then reach no later cut until it has more room.
Stopping sooner would only move that point, and giving the log up would trade a sound copy for a new one that may not fit either.

## A whole standby's cost, on a quiet machine

One run of `scripts/cuts.sh` at 70285af2 froze and thawed a standby under the finale and the game. These are the finale's updates, in ms.

| | median | p99 | the median second's p99 | p99.9 |
| --- | --- | --- | --- | --- |
| Frozen, 15 s | 1.31 | 5.95 | 4.74 | 11.0 |
| Following, 25 s | 1.43 | 7.10 | 6.66 | 11.3 |

**That is 19% more at p99, and the limit is 10%.** It counts the pulling with the cuts, and the five nodes shared their cores, so it does not say which costs more. Reads slowed as much as updates, and holds don't touch reads, which points to the pulling.

### Recent entries come from memory

It was the pulling. The log is written past the page cache, so each pull read from the disk on which commits wait, and the kernel read up to 8 MiB ahead: nodes that asked for 2 to 4 MB in 10 s read up to 29.
Each partition also cost two turns of the core and a goroutine. A pull lasted 38 ms at the hot node, and 73% of the slowest 1% of updates met one.

A leader whose log has a reader now keeps its applied entries for a second, in a quarter of the memory for entries at most (`replica/recent.go`). One turn of the core takes those of 256 partitions. A reader that is further behind gets the disk, as before.
A pull then lasted 10 ms, and 12% of the slowest updates met one. Archives and backups read in the same way.

These are the finale's updates, in ms. Each run froze and thawed the standby six to eight times, and it was 1.1 s behind at most.

| entries come from | p99, frozen | following | | the median second's p99, frozen | following |
| --- | --- | --- | --- | --- | --- |
| The disk | 4.29 | 8.00 | +87% | 4.10 | 6.14 |
| The disk, by a switch in the new code | 3.78 | 6.43 | +70% | 3.73 | 5.63 |
| **Memory** | 4.77 | 5.15 | **+8%** | 4.48 | 4.32 |
| **Memory** | 4.35 | 4.86 | **+12%** | 4.26 | 4.48 |

**So the cost is now at the limit of 10%, and not shown to be under it.** In the third run's six pairs of turns, following was slower in three and quicker in three.
Fewer and larger pulls were not tried, since they add to what a promotion loses. Pulls from backups would read the same disks.
