# Known problems, and where to start on each

Nothing in the first three tables is known to lose a stored write or give a wrong answer. Those that do are in [Known issues](../docs/known-issues.md), and in the last two sections.

| problem | evidence | where to start |
| --- | --- | --- |
| A process that lacks the CPU to refuse 17 attempts for each one that it serves answers late | The game through a gateway on two shared cores: 12 to 50% of its highest rate at five times. A node on a busy host: 58,000 prompt of 400,000 | The gateway now refuses followers unparsed, which is unmeasured. A node could too, by comparing keys. Recognise the overload sooner, before the first wait passes a second |
| The finale's tail misses its targets over 11 minutes | p99 6.3 ms and p99.9 18, in [one run](highest-rates.md#runs-at-fixed-rates) on a busy host | Repeat it on a quiet host, and trace syncs and compactions in minute 9, whose bad seconds the generator did not share |
| Beside an idle worker, a pipeline runs one script in each commit, and another client's script can pass the worker | 10 pipelines of 500 scripts: 1.9 s, against 0.2 | Log the first waiters inside the script's entry ([waiter-order](waiter-order.md)) |
| The finale's p99 is above Valkey's | 2.9 ms, against 1.1 | [Each stage beside its floor](stages.md#an-updates-stages-beside-their-floors) |
| The gateway adds 1.5 ms to the finale's p99, and has 0.45 of Valkey's rate in the median command | [The request path](gateway-path.md#where-the-gateways-cpu-goes) | Its loops never spin or own a core, as a node's do |
| Large values are written at a thirteenth of Valkey's rate, or 0.7 of a Valkey that syncs | `SET` of 100 KB from 6 callers: 840 a second, against 11,000 and 1,190. `SETRANGE` in 100 KB: 0.12 | Each node writes a value up to three times: [the disk's limit](timing-runs.md#the-disks-limit-for-100-kb) |
| A cluster from release 0.1 keeps up to six partners a node | 3.5 packets an operation, against 3.2 | Hand each copyset to one member; see [commit-path.md](commit-path.md) |
| Rounds may lengthen the game's tail near its limit, and save no CPU on small machines | p99 of other operations 20.5 ms against 8.5 at 90,000, in one short run | A search with `asking.urgent` always set; then wake-ups |
| Stalls and a starved primary miss their targets on a full machine | Worst of 10: killed 320 ms, paused 382, cut off 452; a few requests are refused after each | Measure one cluster alone. Then look at the 3,000 clients that reach the new primary at once |
| A huge board's move takes 28 to 33 s, and a full restart 5.3 s, or 2 s at 5M | The stream runs at 140 MiB/s, the tree takes 4 s to build, and catching up is half of the move | [A huge board](huge-board.md) |
| A rebuild stays at the starting copy rate, and a restore has not been seen to grow with the nodes | 20 GiB take 194 s; three, six and nine nodes restore no faster than 102 MiB/s | [Nodes of 20 GB](large-nodes.md) |
| The game's highest rate after a restart is not known to be 90% of fresh | Half, before the cache was filled more readily; not measured since | `scripts/compare.sh tallow-plain search game + restart + search game` |
| Overwriting a small store of values under 256 B takes 2.6 times its size | 0.3 GB on 1 GiB: level 0, the base level and one compaction each take about 0.2 GB | Size the upper levels by the data. Pebble fixes them at its opening |
| The game's highest rate is level with Valkey's, and is bound by total CPU | [A flat profile](highest-rates.md) | Shards, and a second core for one board, are not built |
| The handling of damaged files depends on Pebble's internals | It reads one block of each table to rewrite a blob file | Check `checkedFiles`, `checkBlock` and `records.CrashShowsCorruption` at each upgrade of Pebble |
| An hour of cold data missed the p99 of 10 ms, and no run has outlasted Pebble's regrouping of a bulk load | [The median minute had 26 ms on a busy host, and garbage peaked at 13%](cold-hour.md) | Eight hours of `scripts/soak.sh`, on a quiet machine |
| A request of tens of MiB delays the node's other writes, and several at once can pass a small budget | 31 MiB: 320 to 410 ms. Four at once with 512 MiB: 620 MiB | The log, the links and Pebble each copy it whole. Send and log it in parts |
| A connection's loop parses a long request in one piece | 300,000 keys: 52 to 77 ms | `resp.Parser`, `command.Parse` and `AppendPayload` |
| One client's writes can stop a partition's log, and the others' are then logged twice | A client whose every write exceeds its grant cuts 50 others to 37% of their rate, in simulated time | [A committed entry always ends in a result](always-a-result.md) |

Two rules that a change can break without any compiler error: every path that writes a key must feed the name filter, and the meter's charges must be the same for every encoding and cache state.

## On the way to a world event

| problem | where to start |
| --- | --- |
| The primary's core tops out near 200,000 updates a second, which is what the peaks bring. It takes 4.6 to 4.9 µs for each, and the aim is 4. The gain of queued moves fades if one update in 200 adds a member | [The tree off the core](tree-off-core.md) |
| The generator takes 20 µs an operation, so ten cores fall behind in the peaks. The event's highest rate and a kill at its full rate have not been timed | [The world event](world-event.md) |
| After a kill on crowded cores, single updates waited 0.5 to 0.85 s, though the gap was under 125 ms | [The new primary's socket threads](world-event.md#killing-the-primary) |
| On separate machines, a fifth of the event fills the network of the board's primary, and its rate then falls | [Full size](full-size.md#towards-two-million-commands) |
| Edges are nearly full in the peaks, a fill takes five times its limit, and a lost zone's load falls unevenly | [The whole event](where-time-goes.md#the-event-with-resting-edges-and-a-lighter-core), [large failures](large-failures.md#what-stands-in-the-way) |
| During a move of 40M members, updates wait for up to 0.4 s | [A huge board](huge-board.md#the-move) |
| On crowded cores a silent fault stalls a partition for 2 to 4 s, and a replica can stay unready for over a minute | [Faults during repairs](faults-during-repairs.md) |
| Matches reach about 4,000 a second on 22 cores, not 10,000, and their p99 passes 20 ms near 2,000 | Total CPU, and trades that drain busy keys: [open shares](open-shares.md#what-stands-in-the-way) |
| Blocks on the same two keys make only some hundreds a second if they have request IDs or guards, or are scripts that store what they read. On a crowded machine 200 workers with such a script reach the timeout | [Convoys](convoys.md) |

## Left at the edges

| problem | where to start |
| --- | --- |
| Overloaded by deep pipelines on thousands of cold boards, a gateway served about 18,000 updates where release 0.2 served 28,700, and gave 23 to 31 `UNKNOWN` | [D31](bugs/D31.md), [its two causes now](bugs/doubt-over-cold-boards.md), `pipeline/replies.go` |
| The contract for clients without IDs has a few inexact edges, and its simulator leaves out tagged connections and requests that come in pieces | [The contract](contract.md#what-is-not-exact) |
| A pipeline of `HSET`, `SADD` and `LPUSH` through the gateway takes three commits. A push keeps no order with an earlier push in another partition | [Shared links](shared-links.md), `pipeline/order.go` |
| ioredis and node-redis see no backups in `CLUSTER SLOTS`. Nor do most clients under TLS, if nodes have IPv4 addresses | [Backup reads](backup-reads.md#listing-the-backups) |
| Each entry carries its script, so one of 20 KB runs at a fifth of Valkey's rate. The cache of scripts is outside the memory budget | [Scripts](scripts.md) |
| On 3 MB, `BITCOUNT` has a seventh of Valkey's rate, and `BITOP` half. A dense `PFMERGE` has a seventh. The first random picks from a large hash or set have a twentieth or less | [Timing runs](timing-runs.md) |
| The gateway and the Go client run a pipeline of `XADD` and `XREADGROUP` at a third of a stock client's rate. The adapters for redis-py and go-redis's cluster client give each `PUBLISH` a round trip | `Command.GoesInRounds`, `adapters/goredis/session.go` |
| A backup takes three times the CPU of release 0.2's, and loads a board that is being written. Its hold has not been timed with 200 nodes | [One instant](one-instant.md) |
| With several nodes on one small disk, a few small writes timed out in 2 of 29 runs on a busy machine, and in none of 20 of release 0.2 | No cause is known. No write exceeded a grant in 16 traced runs |
| The marks, the machine's identity and the new units have not run under systemd, in a container or across a real reboot | `deploy/systemd` |
| An archive passes through one process. Small keys restore at 20 to 27 MiB/s on three nodes. A backup to S3 is lost with a share's work folder, once it has its cut | [Shared backups](shared-backups.md) |
| With a stalled archive, 11 of 32,000 writes once got `OOM` on disks of 900 MiB, written at 60 MB/s | It [did not come back](shared-backups.md#numbers), so it has no test |
| An export made 8,000 keys a second on a busy machine. A killed `import --follow` must start again | `tools/importer` |
| A long `XRANGE` is built whole. A large `XTRIM` takes ten times as long as in Valkey. Streams are in no fault test's workload | [Streams](streams.md) |
| After a mass expiry, `HGETALL` and `HRANDFIELD` still walk the expired fields. Where replicas must agree on the reply, and with a negative count, they hold the partition meanwhile | [Field expiry](field-expiry.md#reads-after-a-mass-expiry) |
| The slow log lacks the work done inside a gateway, and leaves out a node that is down without naming it | [The slow log](slow-log.md) |
| The chart has run once, as processes in namespaces with names from a hosts file, and never in containers | `deploy/helm` |
| `COPY` and `RENAME` across slots take four commits within one timeout, so syncs of a second get them refused. A script's 256 rounds share one timeout too | [V2](bugs/V2.md) |
| Standing disk grants, of a sixteenth of the free space for each primary, reserve nothing | [D54](bugs/D54.md) |
| A planned handover waits 40 s at most for a gateway. Costly writes are slowed for a backup only down to 1/128 of the time. That it then catches up is shown only in simulated time: a real one was still unready after 190 s | [V7](bugs/V7.md), [U7](bugs/U7.md) |
| `XREADGROUP` needs write access, and `BITFIELD` with only `GET` more than `%R~`, unlike in Valkey. | Each was seen once, and has no test |
| An import can't know of a server that nobody names while it runs. From Redis 8.8, a group's `entries-read` once differed | [T30](bugs/T30.md) |
| 200,000 pipelined messages took 7 s, against 2 s with release 0.3, in one run on a crowded machine | [M32](bugs/M32.md) |

## Wanted, and not begun

| what | where to start |
| --- | --- |
| `INCREX`, `XACKDEL` and `XDELEX` | `proto/command`, as `DELEX` was added. An import already follows them from Valkey 9.2 |
| An import that follows every write. It ends at a hexadecimal score, and at Redis 8.8's `XACKDEL`, `XDELEX`, `XNACK`, `KEEPREF`, `ACKED`, `IDMP`, `BITOP DIFF`, `AGGREGATE COUNT` and blank bounds | `tools/importer/replay.go`; `recopy.go` can fetch a result whole |
| An import from an RDB file | `tools/importer/shard.go`; `rdb` already reads the format |
| A command that returns once deleted data has left every disk | The log's retained segments, and a compaction of everything (`records/reclaim.go`) |

Those are what studios still lack. Operators also want copies and audits that read more than 8 KB at a time, and a restore that is spread over the nodes.

## Fixes that are designed, and not built

| bug | what would close it |
| --- | --- |
| Controllers that are rolled back with their memory repeat a version before they notice | Name each map by a hash of the changes that led to it: [L7](bugs/L7-controllers.md#versions-that-are-issued-unawares) |
| A block's unsent message dies with its primary, just as the successor restarts | Log how far messages have been published: [M21](bugs/M21.md) |
| A new node revives no partition, where two machines failed one after the other | [L8](bugs/L8.md) |
| Three failures can lose a pop whose reply never left | Keep what the backups have heard through a restart: [Q2](bugs/Q2.md) |
| Pops across slots, those that publish, and deep mixed pipelines are final at once | [A42](bugs/A42.md) |
| Another program takes a copy's space | Preallocate its files: [D54](bugs/D54.md) |

## Tests that still avoid the default settings

- `TestLimitOfRoundsHoldsUnderALongTimeout`, `TestPlainWritesOutwaitASlowFailover`, `TestResendOfAWriteThatItsNodeHadOnlyHeldRuns`, `TestLargeCollectionsMatchValkeyUnderRandomFaults` and `TestCrowdsAcrossSlots` have longer request timeouts ([V10](bugs/V10.md)).
- The clients that set up the tests of moves, backups and imports use `Patient`.
- c54335f0 has no test.

## Seen, and not traced

The first few were at a load of 200 to 900 on 32 cores.

- One of 3,168 plain writes counted twice at a paused node, and one of ioredis while all nodes were stopped in turns.
- `TestCrowdsAcrossSlots`, `TestExpiriesOfFieldsGoWhereverTheirHashDoes`, `TestUnreadRepliesStayWithinTheBudget`, `TestBitsSketchesAndPlacesCombineAcrossSlots`, `TestScriptsKnowOfSubscribers`, `TestRequestLargerThanASocketsBuffer` and `TestUsers` have each failed. They pass on two cores, and time out with 8 to 16 copies there.
- Three runs of the checker ended `DEGRADED`, and one with no leader among the controllers.
- On starved cores, a partition once served nothing for 10 s after kills, and replicas of large collections took 62 s to be ready.
- `TestLaggardNeedsOneSnapshotHoweverFastTheLogTurns` plays 3,000 operations a second and allows no error. At loads of 300 to 570 its node shed some with `TRYAGAIN`, in both runs. Every score was exact. In one, a `SET` of 5 MiB in `TestMessagesOfBlocksAndScripts` also took over 4 s.
- One checked run on five copies had clients with no answer, and ended 750 s late. The checker may be the cause.
- Popping scripts on keys that blocks across slots lock made 437 calls, against over 6,000 without the blocks.
- Seed 35184372090430 of `TestSeedsWithAHome`, one of 3,000 at 6d430e05, leaves two partitions sealed until an operator forces them. The controllers had them in doubt (R15), and a witness then lost its disk. `mayLackWitnesses` does not allow for that.
- Seeds 9953 and 26868 of blocksim's `TestMatches` make no progress in time. In the first, matches with three boards and different pivots keep closing cycles, and each takes [a timer of 200 ms](open-shares.md#what-stands-in-the-way) to end. It passes without [lone shares](lone-shares.md), and it is not known whether those make such cycles likelier. The second fails without them too.
- At a load of 400 to 900, `TestEdgesThroughEachFault` met controllers without a leader, `TestRequestsAreHeldDuringAFailover` and `TestRollingRestartShowsAStockClientNoError` got `UNKNOWN`, and two of the gateway's tests of functions got `CLUSTERDOWN` for a script across slots. All look like starvation, and none was changed. Release 0.5.0 gives the last three errors too when its nodes are paused.
- At a load of 500 to 1,300, with every process also stopped for up to 0.2 s now and then, controllers went without a leader for so long that `standby follow` gave up, and failovers outlasted a gateway's 4 s in two tests of libraries. `standby promote` twice found no lag under 3 s in 20 s, so two tests now repeat it after that one refusal. `TestAShortAuditIntervalLeavesNoPartitionOut` counted 763 verdicts of the 771 that it needs; it allows them a lag of only a second.
- A lone `ONCE ZINCRBY` once got `UNKNOWN` after 0.2 s, in a handover with edges.
- `survives_zone_loss` is briefly false during moves.
- `import --follow` reported a differing key in one of 37 runs. [T43](bugs/T43.md) may be the cause.
- `TestRunningArchiverFollowsARollback` failed in 2 of 30 runs at a load of 470, apparently while no controller led.

## Suspected, and not tried

- A damaged replica never applies the entries that it recovers from its log, yet they now count against its disk. On a nearly full disk, `RefuseCopy` might then refuse its repair.
- An edge that has passed a connection on redirects its `WATCH` too, and then runs a block that still comes on that connection. A client that followed the one redirect and sent its block to the old edge would commit unguarded. We know of no library that does.
- A stalled bulk load's socket is looked at every 100 ms, so its hang-up may stay hidden for 0.33 s, and not 0.25.
- A node does not notice a CPU quota that is added while it runs, and goes on spinning. Hogs of a higher priority on its pinned cores made updates wait 120 to 200 ms.
