# Replication: log, commit, then apply

## Problem

One sorted set of 5M members takes 20,000 updates a second. An acknowledged update must survive any one node, and one
slow or dead backup must cost no time. A node also holds thousands of nearly idle partitions, which must cost nothing.

## Prior work

- PacificA, from the MIT reading group's summary (dsrg.pdos.csail.mit.edu/2013/06/06/pacifica): a consensus group owns
  the membership, and data flows primary to backup. We keep that split. It commits when *all* replicas have answered, so
  a dead backup stalls writes until it is removed, and it fences with leases. We do neither.
- Neon's safekeeper RFC 013, on term history (neondatabase/neon, `013-term-history.md` in `docs/rfcs`): a log that is
  overwritten without first being cut at the true point of divergence can win a later election with mixed contents. It is
  why a follower's hello carries the end of every epoch in its log, and why the leader resumes from the last common position.
- Jack Vanlightly's description of Kafka's protocol (Vanlightly/kafka-tlaplus, `6_replication_correctness.md`): broker
  epochs are our incarnations, and "a new leader may not trust its commit point until its own epoch has committed" is
  our marker.

## Decisions

**Commands in the log, applied after commit.** Shipping effects would let the primary execute first, but then a deposed
primary has applied state to undo, and a read must wait for the writes that it saw. With commit first, a deposed primary
has only a log tail to cut. The price is that apply must be deterministic, so entries carry the time and a seed.

**One core per node, under a lock, with no goroutine of its own.** The starting design had a queue for each partition.
At 4,096 partitions nearly every request would then wake a goroutine to do 2 µs of work, and batching per peer would
need a second hand-off. With one lock, whichever goroutine has events runs them and builds one frame a peer. It also made
the Host a plain value that the simulator can drive. The price is that one node applies on one core; a machine with more
cores runs more nodes. So that the lock is never held long, a turn applies a few hundred small commands at most.

[request-path.md](request-path.md) later added an inbox, and [one-thread.md](one-thread.md) gave the core a goroutine after all.

**Reads that must follow a write go through the log.** A pipelined `SET`, `GET`, `SET` needs the read to run between
the two writes. A queue of reads pinned to log positions was the first plan. It fails when the read finds its key overdue:
expiry needs a new entry, and the later write is already logged. Logging the read is simpler, and its commit is its
confirmation. It happens only if that connection has an unapplied write in that partition.

**A round goes to one backup.** It is the one heard from last, so a frozen backup drops out of the choice at once. The
next tick asks the others. [commit-path.md](commit-path.md) later fixed the choice, and joined these rounds with the writes.

**A round is for a link, not a partition.** At first a round travelled in a partition's appends and acks. In the game workload nearly every read then
had a message of its own, and touched a cold replica on the backup. Now the primary asks the node, which answers without looking at any partition: "nothing of mine has
changed since this version of the map". A seal is a change of the map, so a primary that has that version and still leads was not sealed out. If its own map is
behind, it cannot use the echo, and after half a tick it commits an empty entry instead. That keeps reads going while it is cut off from the controllers.
The simulator has a breakage for an echo that counts too early. [one-thread.md](one-thread.md) has the gain, which was measured together with other changes.

**The seal is one record for the whole node.** The rule says that a replica fsyncs its epoch. A node instead logs the
version of the map that it has acted on, and after a restart refuses older maps. One record then covers 1,365 partitions.

**A snapshot never discards entries after its position.** We first meant to reset the log on every install. Working
through a damaged backup under a candidate showed the hole: that backup may hold the second copy of a committed entry
beyond the snapshot, and the next failover's floor would miss it.

**A deposed primary keeps its clients waiting.** It goes on as a backup, sees which of its entries the new log kept, and
answers each write with its result or `MOVED`. `UNKNOWN` is left for a primary that stays cut off.

**Copies have an assignment version.** A node can be assigned a partition, lose it and get it again within one epoch and
one incarnation. A leader that skipped the middle map would credit the new, empty copy with the old one's acks.
