# A home zone, and the plan for a standby

A studio that loses a region must restore a backup, which takes hours. A standby is a second cluster that follows the first, and takes over at one instant
with its request IDs. **Only `tallow home` is built.** The rest of this page is one measurement, and a design that was checked by reading the code.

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

The finale's p99 must stay within 10% with a cut each second. **That is neither shown nor refuted.** `scripts/cuts.sh` runs the finale and the game together, without and then with an archive,
but it has run only on 8 shared cores at a load of 300: five nodes, 5,000 operations a second of each, for 15 s, with data in memory. The update p99 was 21 ms without and 25 with,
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

## The design

The standby holds the source's logs **verbatim**, and has no leaders. Each of its replicas pulls for itself. The rules:

| | rule |
| --- | --- |
| S1 | The standby's leading controller asks any source node for a cut each second. That node runs the cutter, so holds last for local round trips |
| S2 | Replicas log what they pull, and apply nothing past the *instant* |
| S3 | A cut becomes the instant when a majority of each partition's replicas has synced its end, and has applied nothing past it. The controllers commit that before any replica hears of it |
| S4 | A replica gives up the instant, for a new base or a move, only while another holds it |
| S5 | Promotion fixes the instant. Each replica cuts its log back to it, syncs, and only then answers the seal, in a generation above the source's |

Blocks need nothing more. Locks, open shares and commit records are partition state, and the sweeper settles them after promotion, in the order of G3.

**The other way** is to wrap the source's entries in ordinary partitions' logs. Repair and moves would then work unchanged, and the link would carry one copy instead of three.
But locks, grants, audits, message IDs and the halt after a panic all use an entry's position. So `serve` would need a second apply loop, and a leader a way to replace its own state.

### What a first sketch got wrong

| the sketch | the code | so |
| --- | --- | --- |
| Partitions rest in `Sealing` | A sealed replica takes no entries. A move ends only in `Active` (`replicasFor`), and none starts without a leader (`involved`) | A new phase, `Following`. About 70 places test the phase, 50 of them in `failover` and `replica`. This is the largest part |
| Promotion is a forced recovery | `force` goes on from the *longest* log, and only if the partition is stuck. Any log above the floor may lead, and would commit its tail | S5, with the instant as the floor. Take the generation as a restore's `fence` does, and the date as `force` does |
| Freeze the IDs' horizon | No entry is applied meanwhile, so it stands still anyway. But `Lookup` and `MayRefuse` also refuse any *new* ID that is older than the retention, and those are the lost writes | One function gives the table its time: the instant, until one retention after promotion. It is in the marker's `Settings`. `apply` ages IDs *before* it reads those, so that order must change. IDs then take twice the room |
| The retention goes with each cut | It decides outcomes, and comes from the map, not the log | `follow` adopts the source's before the first entry |
| The clock's steps go with each cut | `applySettings` compares `ClockEpoch`, a version of the map, and subtracts `ClockStepped`. Across clusters both are meaningless, and may be equal by chance | Promotion adopts the source's `Clock`, and leaps the map's version above the source's |
| The source's controller pushes cuts | It would need the standby's state, and links to its nodes | S1. While it is followed, the source stores nothing but leases |
| Backups serve the tap for hot partitions | They hear of a commit only with later entries, so theirs lags | Ask the primary, and the backups only when it says `lost`. That is still needed: a move's newcomer has no old log |
| Reuse the archive's bases and follower | Bases have their stored replies redacted, and one `lost` closes a sink | A flag for the first. For the second, wait until every replica has said so |
| Disk is the source's concern | Grants in the log describe the source's disks | A cramped standby stops pulling. It also logs audits without voting to the source |
| Edges follow | They name nodes, and fill from a primary | Carry only each hot key and its number. After promotion the edges relay until they have filled, so an event is overloaded for that long |
| Pops need a rule | A new replica's release mark is unsure, so every open pop runs | Nothing to build. A client without IDs may lose those, as in a crash |

The log's ring and its one synced write change nothing: `Tap.Read` goes through `Log.Read`, and pulled entries through `appendEntry`.
A stalled standby can't fill the source, since `SetCramped` and the log's limit of 4 GiB override leases. Past that, it needs new bases, one replica fewer than all at a time (S4).

**Limits to state.** No cut succeeds while a source partition lacks a primary. So a region that dies over ten seconds loses ten, and the 3 s hold only for a sudden loss.
A cut-off source can't know that it has been replaced, and takes writes that will be lost. If the standby's controllers lose their folders, there is no instant until the next cut.
Two cutters refuse each other's holds, so a node should give a cut that is under half a second old to whoever asks, the archiver too.

### The parts

Land these types first, in ten minutes. They need a feature level.

```go
// proto/clustermap/standby.go. Map gains Standby, Partition gains Instant Position, and Phase gains Following.
type Standby struct {
	Role   Role      // None, Follows, Promoting, Yielding or Replaced
	Term   uint64    // rises with each promotion
	Peer   ClusterID // and its controllers:
	Seeds  []string
	Time   int64     // of the instant, set by promotion
}

// exec/transfer: the reply to VerbCut, and the controllers' record of the instant. It is outside the map until promotion.
type Cut struct {
	Number uint64
	Time   int64
	Ends   []clustermap.Position
	Source *clustermap.Delta // for routes, users, level, clock, retention and hot keys
}

// proto/control. The leader sends each node its part of two cuts. The node reports which partitions lack them.
type Pull struct{ Instant, Next uint64; InstantEnds, NextEnds []clustermap.LogPosition; Source *clustermap.Delta; MayRebase []clustermap.PartitionID }
type Pulled struct{ Instant, Next uint64; LacksInstant, LacksNext, Lost []clustermap.PartitionID }

// repl/replica/standby.go. Each is refused outside Following.
func (r *Replica) Receive(after clustermap.Position, entries []replog.Entry) bool
func (r *Replica) CommitThrough(end clustermap.Position)
func (r *Replica) Rebase(base Snapshot, installed func()) bool
```

| part | files | work | tests |
| --- | --- | --- | --- |
| A: the data | `repl/replica/{standby,tap,seal}.go`, `node/{pull,cuts,entries}.go`, and a package for `tools/backup/{cut,cutlinks,follow,tail}.go` | Move the cutter and follower. `VerbCut`, the tap at backups, whole bases, the three methods, the puller, and S5's cutting back | Replica tests: nothing applies past the instant, across a restart too. Real clusters of 3 and 5 nodes end with equal digests, through a kill and a drain on each side, and a cut link that outlasts the lease |
| B: the control | `failover/{standby,promote}.go`, `reconcile.go`, `dispatch.go`, `controller/source.go`, `testing/sim/standby.go` | The three orders, S1, S3, S4, S5's generation, and moves without a leader: the in-sync set is those who hold the instant. No edges, stalls or candidates while following | The simulator, with a scripted source: after any faults and a promotion, each partition's history is the source's up to one cut. Break each of S2 to S5. `follow` refuses a cluster with data, other partitions or less memory |
| C: IDs, tools and proof | `engine/dates.go` and its callers, `clustermap/level.go`, `admin/standby.go`, `cmd/tallow/standby.go`, `testing/faults/standby_test.go`, docs and alerts | The IDs' time, the commands, the status, metrics and the drill. Refusals at a cluster that follows or has been replaced | An ID that ran and one that was lost each count once, after six retentions. Kill a source under the finale and matches at 80 ms, promote, resend, and check each wallet |

A is about 700 lines, B 700 and C 500, without tests. With two people, B's author leaves the simulator for last, and A's takes C.

**The switch comes last, and may not fit in the 90 minutes.** `promote` first tells a source that answers to be `Yielding`. Its primaries finish their requests and pops' verdicts, as in a handover, and then log nothing,
not even ticks. A last cut is taken of those ends, and promoted. The source then follows from that same cut, with no new base, since its logs are a prefix of its successor's.
Each step is one committed role, so repeating the command resumes it. Test it by stopping the command, and each leader, after every role.
After a disaster, the old source's logs run past the instant, and those partitions need new bases.

## The cuts on a quiet machine

`scripts/cuts.sh` at 672a30a4 gave these p99s of updates in ms, without and with the archive: 9.5 and 7.3, 5.0 and 6.0, and with the archive first 4.5 and 6.2. In a fourth pair the host withheld CPU, and two more runs failed or timed out while it did.
So the archive was slower in two pairs of three, by 20% and 38%, and faster by 23% in one. Runs of 10 s can't resolve 10%. **The limit is still not shown.** Longer runs should turn the archive on and off many times.
