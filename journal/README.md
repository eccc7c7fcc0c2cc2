# Journal

Each page records a design decision: the problem, the options with their numbers, and the wrong guesses. Pages describe the code of their day, and the [manual](../README.md#documents) describes today's.

## Start here

Read [Architecture](../docs/architecture.md), and then these in order. They go from one write to a whole cluster under load.

1. [replication](replication.md): Why the log carries commands, and runs them only after they commit. *Its lock around the core is gone, and the core has [a goroutine](one-thread.md).*
2. [failover-and-fencing](failover-and-fencing.md): How an old primary is stopped without a lease. *Its way of agreeing on the time has given way to [clocks](clocks.md).*
3. [sent-to-all](sent-to-all.md): Which backups a commit waits for, and what waiting for all of them cost.
4. [one-write](one-write.md): How a commit became one synced write. *Most of its figures are of Linux AIO, which threads have replaced.*
5. [request-ids](request-ids.md): How millions of replies are remembered, so that a retry counts once.
6. [sorted-set](sorted-set.md): The tree that holds a board in under 70 bytes a member.
7. [collection-storage](collection-storage.md): How data reaches the disk without a write waiting for it.
8. [controllers](controllers.md): Why Raft alone is not enough when a disk can be rolled back.
9. [simulator](simulator.md): How those rules are tested from a seed, and the bugs that this found. *Its source patches are gone, for [named hooks](protocol-and-serving.md#named-hooks).*
10. [contract](contract.md): What a client without request IDs is promised, and why guessing at its retries failed.
11. [provisional-pops](provisional-pops.md): How a job outlasts a worker that hangs up. *Its pops that became final with time are gone, and pops now [always stack](pops-released-together.md).*
12. [open-shares](open-shares.md): How matches update a board and their players together, without waiting for each other.
13. [gateway-copies](gateway-copies.md): How a copy of a hot board answers reads, and stays exact.
14. [edges](edges.md): How nodes share a board's clients when one machine can't take their packets.
15. [where-time-goes](where-time-goes.md): What an update waits for on 200 nodes.

The sections below list every page by topic. [bugs/](bugs) has a page for each bug, and [open problems](open-problems.md) says where to start on what is left.

## Replication and failover

- [replication](replication.md): The log carries commands, which are applied after they commit.
- [protocol-and-serving](protocol-and-serving.md): The protocol carries opaque entries, and a separate package serves requests.
- [failover-and-fencing](failover-and-fencing.md): There are no leases. Commits and reads need a backup, and a failover seals the backups.
- [trade-offs](trade-offs.md): A commit waits for one backup rather than all, and reads are confirmed rather than leased.
- [any-two-disks-removed](any-two-disks-removed.md): The primary's own sync is always needed, so commits on any two disks were taken out.
- [whole-set](whole-set.md): Why a commit can't wait for every backup. It waited for those that kept pace, until the next page.
- [sent-to-all](sent-to-all.md): A commit waits for the fastest quorum, and its entry has by then left for the other backups.
- [failover-tail](failover-tail.md): After a kill, the longest wait comes from the process's slow exit and the core's spare capacity, not from reconnecting.
- [spread-work](spread-work.md): A large batch of reads begins its round early. Fewer steps for a write gained little.
- [commit-path](commit-path.md): Nodes replicate in rounds, with few partners.
- [shared-log](shared-log.md): All partitions share one log, from which any segment can be trimmed.
- [one-write](one-write.md): A commit is one write to a ring, with up to four in flight. Threads make it, since AIO delayed failovers.
- [threads-in-the-way](threads-in-the-way.md): Traces of the slowest updates. Hot threads stood behind background work, which now gives way.
- [pinned-threads](pinned-threads.md): Half of the slowest updates' extra wait was for a core. Backups now spin, and threads that spin keep their cores.
- [slowest-updates](slowest-updates.md): What the slowest 1% wait for. Socket threads now spin on a machine of four cores.
- [peer-links](peer-links.md): A sender writes straight to the socket, and a goroutine takes only what would block.
- [five-copies](five-copies.md): Five copies with commits on three bear two losses. Three with commits on all stall too often.
- [shared-machines](shared-machines.md): Quorums count machines, not nodes.
- [backup-reads](backup-reads.md): A backup answers a read once it has reached the primary's read index.
- [cut-links](cut-links.md): Controllers pass messages on, so one cut link blocks no failover.
- [faults-during-repairs](faults-during-repairs.md): A long silence is not counted against a link's quality, which had slowed the next failover.
- [panics](panics.md): A replica stops before an entry that panics, and goes on logging.
- [feature-level](feature-level.md): Changes of behaviour wait for a level that travels in the log.
- [one-release-back](one-release-back.md): A cluster rolls only from the last release. Older data replays by its own rules, which recorded logs pin down.

## Controllers, folders and time

- [controllers](controllers.md): A controller takes a new Raft ID at every start.
- [lost-folders](lost-folders.md): Eras name maps, and lost controllers are rebuilt from the nodes.
- [repeated-incarnation](repeated-incarnation.md): A rebuild raises incarnations by a random gap.
- [removed-node-after-rebuild](removed-node-after-rebuild.md): A removed node stays removed through a rebuild.
- [census](census.md): Controllers doubt their map at each founding, until enough machines have confirmed it.
- [clocks](clocks.md): The controllers' leader takes the time from most machines, and a partition's own time never falls.

## Placement, repair and health

- [placement-and-moves](placement-and-moves.md): The planner weighs even bytes, few peers and little copying as one cost.
- [pairs-of-machines](pairs-of-machines.md): It then parts pairs of machines, until few share a partition.
- [four-node-placement](four-node-placement.md): In a cluster of four, each node leads all its copysets.
- [hot-partitions](hot-partitions.md): A hot partition's primary goes to a machine with spare cores.
- [edges](edges.md): Nodes serve a hot slot as gateways do, and the controllers choose how many.
- [one-table](one-table.md): Why a stock client's edge depends on its host alone, and what that costs in spread.
- [busy-edges](busy-edges.md): What an edge spends on packets and wake-ups, and why it collapsed after a stall.
- [resting-edges](resting-edges.md): Each edge times its own reads, and the slowest send their clients away.
- [crowded-balancing](crowded-balancing.md): Primaries change hands less readily when all machines lack CPU.
- [repair](repair.md): Stuck moves don't use up the limit on moves, and one end of a broken link counts as lost.
- [readiness](readiness.md): A replica judges its own readiness, and a last copy is repaired without the grace period.
- [slow-machines](slow-machines.md): A slow node is found by measuring causes, not latency.
- [starved-primaries](starved-primaries.md): How a saturated primary tells a bad host from overload, and which handovers are left out.
- [health](health.md): Status runs a list of checks, and tells problems from notices.
- [scale](scale.md): What had to change for 200 and 1,000 nodes, where packets are the limit.

## Speed of the request path

- [request-path](request-path.md): Wake-ups and cache misses were the cost to cut.
- [network](network.md): A few epoll loops serve clients, not a goroutine each.
- [one-thread](one-thread.md): Sockets and the core share one goroutine until it is busy.
- [socket-threads](socket-threads.md): Whole event loops then move to other threads, with no affinity.
- [cores](cores.md): Busy threads claimed cores. Socket threads have replaced that.
- [highest-rates](highest-rates.md): A busy loop passes its replies to a sender thread.
- [slow-updates](slow-updates.md): Placing threads did not shorten the tail, but one or two socket threads spin.
- [passing-pages](passing-pages.md): A score increment passes the pages before it, once they have memory for their longest reply.
- [runs](runs.md): Consecutive entries on one key shared a transaction. Bundles have replaced that.
- [bundles](bundles.md): Like updates are admitted together, and applied with one commit.
- [tree-off-core](tree-off-core.md): The core queues a board's changes of rank, and whoever needs them makes them.
- [core-per-update](core-per-update.md): A hot board's members are looked up off the core, while their entries commit.
- [drafts](drafts.md): Socket threads draft the replies to hot reads, and the core checks them.
- [gateway-copies](gateway-copies.md): A gateway keeps a copy of a hot board exact, by one pull for each batch of reads.
- [pulls](pulls.md): A copy has several pulls under way, and updates may pass the reads that wait for them.
- [cheap-marks](cheap-marks.md): Edges' marks join bundles, and all replies share the ring's bytes.
- [chains](chains.md): A copy passes pages on while it is being filled, and one that is behind gets fewer packets.
- [gateway-path](gateway-path.md): Short reads go under request IDs, so that pipelined writes need not wait for them.
- [overload](overload.md): A crowd is refused, and a bulk job is held back.
- [starved-hosts](starved-hosts.md): A small backlog must last longer before it counts as overload.

## Data and storage

- [sorted-set](sorted-set.md): A large sorted set is a counted tree without pointers.
- [huge-board](huge-board.md): A huge board is built in parallel, and copied while its updates go on.
- [collection-storage](collection-storage.md): Changes gather in layers, which are written to Pebble behind the core.
- [private-transactions](private-transactions.md): Each partition has its own transaction and change set.
- [request-ids](request-ids.md): IDs are kept in pages by their time, with one index for the node.
- [owners-of-ids](owners-of-ids.md): A stored reply has an owner only where no node can check the request.
- [kept-request-ids](kept-request-ids.md): `ONCEKEY` is an ordinary first command, and its undated IDs lie on disk in buckets by expiry.
- [cold-data](cold-data.md): Name filters, bundles and blob files make cold data cheap.
- [cold-hour](cold-hour.md): Garbage is freed early where that is cheap, and cold reads are a quarter of the p99.
- [freeing-space](freeing-space.md): Blob files are rewritten at a pace that follows their garbage.
- [bulk-reads](bulk-reads.md): A pass over a partition fetches what lies between its reads.
- [mirrors](mirrors.md): A collection that is scanned often earns a cache in memory.
- [list-exceptions](list-exceptions.md): A long list's header records a few holes and extras, in place of a rewrite.
- [random-picks](random-picks.md): Counts by hash prefix make random picks fair.
- [streams](streams.md): A stream is trees of pages, stored as a hash's fields.
- [field-expiry](field-expiry.md): Expired fields are settled when a hash is opened, and reclaimed later.
- [damage](damage.md): Fingerprints of files prove damage, and only the partitions affected are given up.

## Limits

- [memory-budget](memory-budget.md): Memory is measured, not divided into fixed shares.
- [call-limits](call-limits.md): One meter of logical sizes limits every call.
- [repeated-sources](repeated-sources.md): A union opens each source once, and sorts and patterns are metered.
- [resumable-commands](resumable-commands.md): A long command pauses on a coroutine.
- [streamed-results](streamed-results.md): Large stored results go from disk to disk.
- [disk-budget](disk-budget.md): A node counts the space that its pending work will need.
- [disk-grants](disk-grants.md): Disk space is granted in the log and enforced, not forecast.
- [always-a-result](always-a-result.md): A design to replace stops of the log. It is not built, and waits for bundles.
- [unsent-copies](unsent-copies.md): A gateway counts the requests that a stalled node has not taken.

## Commands and transactions

- [commands](commands.md): One table describes every command, apart from the handlers.
- [rows-and-types](rows-and-types.md): Code asks a command's row or a type's table, never a name.
- [whole-blocks](whole-blocks.md): A block that fails a guard or a limit is refused whole.
- [locks](locks.md): Locks live in a partition's state, and are checked where a key is opened.
- [block-coordinator](block-coordinator.md): A command across slots locks first, and then runs at a node on scratch keys.
- [block-time](block-time.md): A block across slots acts at one instant.
- [open-shares](open-shares.md): The blocks of one board share their locks, and run in the order of its log.
- [convoys](convoys.md): A gateway commits blocks that want the same keys together.
- [referrals](referrals.md): A request ID whose block must be decided in another slot stores a referral to it.
- [scripts](scripts.md): Each entry carries its script, which every replica runs under the same limits.
- [functions](functions.md): `FCALL` reads the libraries anew, and then runs as a script.
- [briefings](briefings.md): What a script learns of subscribers travels in its entry.
- [script-meter](script-meter.md): A script's work is made to fit its price, since old logs keep the old prices.
- [blocking-pops](blocking-pops.md): A pop waits at the primary, and is logged right behind the push.
- [lone-shares](lone-shares.md): Only listed commands share a key, and any other open share holds its keys alone.
- [waiter-order](waiter-order.md): The primary runs Valkey's loop on a forecast of the log's end, and pauses where it can't forecast.
- [provisional-pops](provisional-pops.md): A plain pop locks its key until the owner of the socket commits or withdraws it.
- [released-replies](released-replies.md): A pop whose reply was never released can be withdrawn by anyone.
- [pops-released-together](pops-released-together.md): A gateway gets a whole stack of replies at once, and passes them on in order. *Undone by the next.*
- [pops-one-at-a-time](pops-one-at-a-time.md): A key's replies leave one by one, so a death costs one job at most.
- [trials](trials.md): A script is logged as any write, and taken back if it pops.
- [pubsub](pubsub.md): A subscription lives at every replica of its slot.
- [feeds](feeds.md): Changes go through an outbox in each partition, and an expiry is told by the write that removes its key.
- [message-repeats](message-repeats.md): Messages have IDs, so they can be resent and still arrive once.
- [message-majorities](message-majorities.md): A message is published by most of its hubs, and goes only to older subscriptions.

## Clients and connections

- [client](client.md): The Go client asks a backup about a quiet primary, and does not just resend.
- [driver-states](driver-states.md): The driver's requests and queues have named states, and a simulator checks what callers are told.
- [adapters](adapters.md): An adapter takes commands after the library's options, and sends them in rounds.
- [adapter-calls](adapter-calls.md): ID, doubt and order belong to the caller's call, not to one attempt.
- [stock-recipes](stock-recipes.md): Libraries without an adapter get a recipe, and StackExchange.Redis a message at each failover.
- [connections](connections.md): Node and gateway share one implementation of a connection.
- [shared-links](shared-links.md): Large requests get a second connection to the node.
- [contract](contract.md): A client without request IDs gets seven exact rules, and no guesses.
- [old-writes](old-writes.md): An old plain write starts only while its client is seen, which the primary asks as it logs.
- [plain-write-deadline](plain-write-deadline.md): A pipeline with a plain write is answered before a stock client would resend it.
- [resends](resends.md): Release 0.4 recognised resent pipelines. That is gone.
- [job-order](job-order.md): A push waits for the earlier writes to other partitions.
- [read-ahead](read-ahead.md): A connection keeps reading behind unread replies, up to a bound.
- [reads-behind-a-long-reply](reads-behind-a-long-reply.md): A stream's later replies wait for an earlier long one.
- [refused-settings](refused-settings.md): A refused `SELECT` bars its connection from data.

## Operations

- [backup](backup.md): A backup is confirmed as a read is, and a restore goes through the logs.
- [one-instant](one-instant.md): Snapshots, their later entries and a cut give a backup one instant.
- [shared-backups](shared-backups.md): Shares vote on one cut, and each resumes from a journal of checksums.
- [archive](archive.md): An archive is the same parts, with a cut every second.
- [standby](standby.md): A home zone orders each target. A standby holds its source's logs verbatim, and its instant is in the map.
- [restore-leads](restore-leads.md): A restore keeps a hash's order, and the disk's reserve.
- [follow](follow.md): A live import acts as the source's replica.
- [users](users.md): Users live in the controllers' map.
- [settings](settings.md): A setting is read as it was meant, or refused.
- [slow-log](slow-log.md): The slow log times how long a call held its partition.
- [gateway-figures](gateway-figures.md): Gateways leave their traffic at a node, and waits count from a request's arrival.

## Testing

- [simulator](simulator.md): The shipped code runs from a seed, with fakes behind its ports.
- [fault-tests](fault-tests.md): Real processes are broken under load, and clients' histories are checked.
- [replaced-tests](replaced-tests.md): A second reading of the tests that 0.5 rewrote, and what it restored.
- [mixed-features](mixed-features.md): All features run at once against a model, which tries each block at two instants.
- [benchmark](benchmark.md): The benchmark replays its schedule from a seed to check every answer.
- [generator-loops](generator-loops.md): Its generator runs the shipped client on event loops.
- [world-event](world-event.md): How near the world event is, and what stands in the way.
- [lean-generator](lean-generator.md): A benchmark whose generator is not the limit.
- [stages](stages.md): Where the time of a request goes, from samples, and an update's stages beside their floors.
- [logged-reads](logged-reads.md): Why stock clients overloaded a board, and its highest rates beside Valkey's.
- [past-the-limit](past-the-limit.md): Overload of a machine's packets, and through gateways.
- [wide-timing](wide-timing.md): Every command family is timed beside Valkey, by every route.
- [everyday-commands](everyday-commands.md): What a GET or a SET costs, and the test that keeps it from growing.

## Measurements and reviews

These decide nothing by themselves.

- Speed: [first-finale](first-finale.md), [performance-runs](performance-runs.md), [cost-of-fixes](cost-of-fixes.md), [long-event](long-event.md), [timing-runs](timing-runs.md), [clients-runs](clients-runs.md).
- Size: [where-time-goes](where-time-goes.md), [full-size](full-size.md), [large-failures](large-failures.md), [large-nodes](large-nodes.md), [scale-runs](scale-runs.md), [sizing-runs](sizing-runs.md).
- Faults and chores: [stall-runs](stall-runs.md), [slow-machines-runs](slow-machines-runs.md), [overload-runs](overload-runs.md), [moves-runs](moves-runs.md), [backup-runs](backup-runs.md).
- Checks of the promises: [review](review.md), [check-of-the-promises](check-of-the-promises.md), [final-check](final-check.md).
