# Checks of the promises

Each check was made by someone who wrote none of the code. The newest comes first.

## Release 0.5: pops in stacks, waiters, kept IDs and read ports

Sixteen runs recorded 8.4 million operations under 483 faults, and found no wrong answer and no lost or doubled write. One of them failed on the time that a stop took, as told below.
Tests that were aimed at the new code found six bugs, and one of those is open.

### Records under faults

A separate program ran five or six nodes and two gateways, each process in its own network namespace. It killed, froze, cut off and wiped them, rolled disks back, and moved partitions, often several at once. The machine had a load of 65 to 200 on 32 cores.
The basic workloads are linearizability in one slot, a board with exact ranks, pipelines, scans and expiry. The others are blocks across slots, jobs, waiters, streams, expiring fields, hot reads at backups, scripts and pub/sub.

| at | copies | workloads | operations | faults |
| --- | --- | --- | --- | --- |
| 28849b87 | 3; 5 | All the others | 1,712,689; 1,397,365 | 47; 39 |
| | 3 | Basic, under TLS | 290,916 | 31 |
| | 3; 5 | Basic, half through the Go client. With three copies, jobs too | 365,183; 270,778 | 42; 21 |
| | 3; 5 | Basic and jobs, rolling from 0.4.0 | 384,873; 361,461 | 12; 16 |
| Before 5be3c88c | 3; 5 | Jobs, waiters and streams | 66,730; 96,043 | 51; 47 |
| | 3 | Reads at backups, blocks and fields, under TLS | 1,018,173 | 43 |
| | 5 | Basic, with power cuts | 226,366 | 28 |
| | 3 | Basic, with go-redis and rueidis, and reused and expired IDs | 210,250 | 33 |
| e0db4901 | 3 | All the others | 946,813 | 25 |
| | 5 | Basic and jobs, half through the Go client | 395,767 | 29 |
| | 3 | Basic, jobs and waiters, rolling from 0.4.0 | 317,504 | 10 |
| 80001e14 | 3 | Basic, jobs and waiters | 325,400 | 9 |

Once the faults were healed, everything served within 1.8 s, but for one wait of 7 s in the run with power cuts, which was not traced. Clients that dropped or doubled jobs, or swapped waiters, on purpose were each caught.

**The failure.** The last run gave a node SIGTERM while all its packets to clients were dropped, and it still ran after the 30 s that the checker allows. It had handed over, and was waiting to deliver the replies of writes, for which the manual allows it minutes. Release 0.4.0 does the same under those two faults.

**Lost jobs.** About 160,000 were popped, in nine ways. None came twice, and none was lost under the caller's ID or by `LMOVE`. Each of the 52 that were lost was set beside the pops that were in doubt at the time.

| jobs | how | in the manual |
| --- | --- | --- |
| 3 | The worker's own node was killed, with all the others, as it popped | Yes |
| 1 | Its node's reply was dropped by the network until the worker gave up | Yes |
| 2 | The worker hung up on a node without reading, within 4 ms of its pop | Yes |
| 43 | The worker hung up on the checker's own proxy, whose Go call waited on and returned the job to nobody. For 14 of them this is inferred, since the first run's trace looked back too little | Not Tallow's loss |
| 3 | A Go call ended with `ErrUnknown` in an outage, to judge by the times at `Close`, and the proxy did not ask again | Under the Go client |

### Aimed tests

Forty workers popped two lists in up to eleven ways, and hung up by closing only their sending side, so that every reply that left was counted. Each job's fate and order, each null and each read of a list's head was checked.
That covered over 500,000 jobs, through kills, stops, moves, outages, frozen gateways and expiring lists.

| bug | state |
| --- | --- |
| A gateway panicked when it answered one call twice, twice in about 70 kills of a primary | d69dc9a3 removes a data race that is the likely cause. None in 121 more kills |
| A frozen gateway answered pipelined pops with `UNKNOWN` after a new primary had run them | [Fixed](bugs/Q2.md) |
| A gateway that is cut off does the same | [Fixed](bugs/pipelined-pops-cut-off.md) |
| A block with a short `KEEP` ran twice, though it was sent once | [Fixed](bugs/short-keep.md) |
| One idle worker made a partition refuse over half of the pipelined scripts that named its key | [Fixed](waiter-order.md), by letting other clients' scripts pass a waiter |
| redis-py's reads at replicas raised `IndexError` after a node had been down | [Fixed](bugs/uneven-replica-lists.md) |

Kept IDs held across slots, under `WATCH` and users' rules, on full disks, and through a wipe, moves and a restart. Of 130,000 reads by redis-py at read ports under TLS and faults, none was stale.

### Coverage

| | promises |
| --- | --- |
| Checked | Acknowledged writes survive, with three and five copies. One slot is linearizable, at backups too. Blocks across slots are strictly serializable. A write with an ID runs once, and a refusal leaves nothing. One writer wins each version. A deposed primary serves nothing. Old and empty disks catch up. Streams deliver once. Fields expire on time. The upgrade rolls |
| In part | Pops without an ID: only lists were stressed, and few of the kinds that are final. The order of waiters and `$`: only within one gateway, and waits across slots are not judged. The contract's rules on pipelines and hang-ups, but not its deadlines. Pub/sub: no message twice or early, while losses and order in faults are not judged. Damaged data, full disks, users, and serving without controllers |
| Not at all | The brief's sizes and rates. Clocks, failing disks, zones, overload and memory limits. Backups, the archive, restores, import and export. Adapters, functions, changes of users under faults, and undoing an upgrade |

## Blocks across slots, five copies and the new commands

The brief, issues 38 to 45 and the manual make 124 promises. Records of clients under faults checked 27 of them, and 41 in part. One more was broken, and is fixed. The other 55 were not checked.

### Method

A cluster had four nodes and three controllers, or six and five with five copies. It had 16 partitions and three gateways, and each process had its own network namespace.
Clients used the gateways, the nodes, the Go client, and all four adapters in both modes. They wrote down each request with its reply and times, and a separate program judged that record afterwards.

Nodes, gateways and controllers were killed, paused, cut off and wiped, and partitions moved. Clients could still reach a node that was cut off.
Two tricks made races common. One gateway was frozen for a few milliseconds dozens of times a second, which stretches the gaps between a block's rounds. And one in 40 writes from the raw and Go clients was abandoned within about 3 ms, so that its retry raced it.

| subject | what had to hold |
| --- | --- |
| Blocks and scripts | All of a block's appends are there, once, at the places replied, or none is. A refused one leaves nothing. A script's random value is the one stored |
| Strict serializability | Each list, stream and score numbers its own states, so every reply says which writes came before and after. Those dependencies and real time form no cycle |
| Reads without locks | They join that order. A token that moves between two keys is seen exactly once, though a reader may find its key absent twice |
| Gold | Every audit adds up, every balance follows from its history, and no guarded wallet goes below 0 |
| A board of 200,000 | Each update counts once. Each rank, from a primary or a backup, is the one computed from the score |
| Five copies | All of this, while two machines vanish with their disks: any two, the controllers' leader among them, or a primary and the last backup that it reaches |
| Blocking pops | Each job is popped once and in order, or is still queued. No null while a job was there throughout |
| Streams | A group delivers each entry once and in order. Its final pending list, owners and counts follow from the replies |
| Field expiry | No field goes early, stays late or returns, while `HPERSIST` and `HPEXPIRE` race its end |
| Messages of blocks | None is heard twice, or without its block |
| Backups and the archive | Restored into a new cluster, each is one more read in the serial order |
| Request IDs | A later repeat gets the first reply |

### Results

At ab07bde7, which has the fix below, five runs held: 712,231 operations under 113 faults. One of them is a repeat, with the same seed, of a run that the recorder spoiled, as told below. The other four had:

| | count |
| --- | --- |
| Operations in the serial order | 376,809 |
| Blocks that only read; audits of the gold among them | 60,972; 6,935 |
| Score updates; exact ranks | 144,224; 440,440 |
| Reads at backups | 47,132 |
| Writes that were in doubt and then settled; later repeats | 5,660; 20,043 |
| Jobs popped; stream deliveries; expiring fields | 10,565; 33,692; 7,573 |
| Calls through adapters | 45,306 |
| Backups restored; instants of the archive | 12; 15 |
| Pairs of machines lost | 21 |

A killed archiver lacked at most 0.94 s of writes. The older checker for single slots passed beside them, with TLS and power cuts: 388,343 operations under 40 faults.

At 615d776a, a cluster alone on 12 cores lost 16 pairs during 717,872 operations, and no write. Every partition served again within 0.46 s.
With four clusters on those cores, 4 of the 21 pairs took longer than the promised second, and the worst 2.15 s.

### What it found

**A stopping gateway said that a full queue was empty, and could lose a job.** On SIGTERM it cancelled each blocking command and answered null, even if the command had not yet looked at its keys.
The first sign was one such null in 125,000 operations. The code showed a worse form: the retry of a pop got null in place of the job that it had taken. `XREADGROUP` and `XREAD` across slots got it even without `BLOCK`.

A stop now ends the wait as a timeout would, with a last look (98189671). Under the same 15 stops, the old build lost three jobs and three deliveries of stream entries, and the new one none.
Two earlier runs of the old build showed nothing, so one pass says little about this fault. `TestStopAnswersNoBlockingCommandBeforeItHasLooked` forces it, by pausing the nodes.

**A runaway script that is retried keeps its partition busy.** The first five-copy run had a client that sent an endless loop, and retried it after 5 s of silence. On crowded cores the limit on steps took longer than that, and its `OOM` is not remembered, so the retries never ended.
That partition's backups were not ready for 75 s, and the run was abandoned. The manual gives both rules, so nothing was changed. Later runs stopped their script by the memory limit instead, which hid [a bug](bugs/U7.md).
The endless loop is back, under a checked record, in `TestBackupCatchesUpWhileAnEndlessScriptIsRetried`.

### Can the checks fail?

A record was falsified in 55 ways, one at a time, and the check meant for each caught it. Six builds with one rule removed were caught too:

| rule removed | what showed it |
| --- | --- |
| A reading block checks its other slots again | 36 wrong totals, 83 wrong tokens, a cycle |
| A key that is absent twice may have changed | 29 wrong tokens, and nothing else |
| Only the pivot frees a lock | 3 torn blocks, 36 wrong totals |
| A backup applies the log before it reads | A cycle, and a field that returned |
| A primary confirms its reads | A cycle |
| Five copies commit on three | A lost write and 58 wrong totals, within four pairs |

The last one passed a first run of three pairs. The fault that leaves a primary one backup was then made more frequent.
Four other alarms were the check's own mistakes. Repeats through go-redis lacked their ID, a Python client was still connecting at the first fault, and the judge could not read a repeated null.
The fourth spoiled a run: a `RENAME` in doubt got `no such key`, and the recorder retried it for ever. The record shows that the reply was right, since the moves before it had been refused. Such replies are now judged too.

### Not checked

- Size and speed. The load was a few thousand operations a second at most, so reads on extra socket threads, and clients that turn to backups by themselves, may not have been reached.
- Unsynced writes under the new features: their folders were in memory. Only the run on single slots cut the power.
- Wrong clocks, full disks, zones, a change of the number of copies, drains and upgrades.
- The order of waiters, pops without an ID, reads from `$`, trimmed streams, and the time for which a lock stays.
- Adapters' pipelines, `WATCH` and key walks.
- S3, `restore --match`, and request IDs, groups and field expiry after a restore.
- Users, import, export and the operators' tools.

## A check of the fixes to the core promises

Someone who wrote none of the fixes for shared machines, clocks, repair, folders and ordinary mistakes tried each fault in other forms, on real processes. The 41 black-box cases that came with the faults passed at 8f00777.

### What it found

| fault | how it showed | fix |
| --- | --- | --- |
| A primary that knew it had no working backup still logged new writes. A logged write can't be dropped, so it ran beside its resend. | Both backups killed, `INCR`, hang up after a second: it ran when they returned. The existing tests stopped only the primary. | Such a write is held. |
| A pipelined block that was held during a handover got `QUEUED`, and `MOVED` only at `EXEC`. | rueidis failed with "EXEC without MULTI" in 12 of 12 moves of a busy partition. The existing test sent its block after the move. | The block's replies wait for `EXEC`'s. No error in 12 moves. |
| A node whose log had hung caught up by a snapshot, joined the set, and a sound backup left. A restart of the primary then waited for it for ever. | 2 of 80,000 simulator seeds | A newcomer that says its disk has hung stays out while another backup works. |

The first version of the last fix kept such a node out always. On a cluster whose disks are all slow, no candidate might then have activated.

### What held

| area | other forms tried |
| --- | --- |
| Blocks and IDs | Every order of three commands, commands with several keys, after `DEL`, `FLUSHALL` and a restore; `IFVERSION` on reads and expired keys. At a node and the gateway |
| `WATCH` | 16 ways to fail, or to be followed by up to 60 MB before the block, each with a later block on the same connection |
| Long replies | Nine ways to drain 44 MiB of each type. A node streams ranges without an ID. Under an ID, and so through the gateway, the whole block is refused |
| Outages of 6.5 s | go-redis with timeouts of 3 and 5 s, in five kinds of outage; redis-py over TLS with a 1 s timeout and retries. Nothing counted twice |
| Picks | Six forms, on collections shrunk from up to 5,000 members to 15. The most and least frequent of 6,000 draws differed by 26% at most, as chance gives |
| Clocks | One, two and all three machines behind or ahead, put right live or by a restart; a gateway 20 years behind |
| Upgrade | 192 keys from a killed 0.1.0 cluster, written with each command whose outcome has changed. Values, versions and stored replies were the same with each node stopped in turn |
| Folders | 110 random rounds of old, empty and returning folders of controllers and nodes, started in random order. No acknowledged write was lost |
| Repair | Random deaths, drains and returns of six machines with two nodes each, in three zones |

One round of folders ended in a refusal, rightly. A node was out of the set, so a second one's empty folder was borne. Both were refilled and served, and then both got their old folders back.

### Limits that stay

- An argument over 512 MiB ends the connection, as in Redis. redis-py then sends its whole pipeline four times.
- If all clocks are over 30 days behind at a restart and are then put right, the cluster does not follow until all nodes have stopped. Status says so.

### Rolled-back controllers can't be made safe

[Controllers on old folders](lost-folders.md) act on the old map until they hear a node that has seen a later one. Could they first wait until enough of a partition's nodes vouch for the map?

A partition leaves a set {A, B, C} by the word of its primary A, or of B and C together. So those who vouch must include A and one backup.
But A may be dead, and the controllers may only have restarted. They can't tell that from old folders beside an A that has moved on to D and E, out of their hearing.
Waiting for A would end failovers whenever a primary dies while the controllers are down.

An ordinary mistake does not reach the loss. After restarts every member must answer, and one of them has taken part in any later change. So it needs processes that have run since before
the folders were copied, and have been cut off from the controllers ever since, or else an empty disk under the only member that knew. The old controllers must then reach those, and none of the nodes that the true ones reached.

### The first million seeds

Seeds 1 to 1,000,000 at dc437e9 lost no write and gave no wrong answer. Four stalled. Two were the hung log above. In the third, the hung node joined in the 20 ms for which the sound
backup was restarting, so a primary now keeps it out always, and only a candidate may take it. In the fourth, four of six machines had failed, two of them only cut off from their peers. Both sound
nodes were blamed for broken links, and a partition kept a replica that it could not reach in place of the one node that it had never tried. The planner now swaps such a replica.
All four pass at that commit with these fixes.

A later search lost a write in seed 222503 at 057c62f. The controllers rebuilt the map, went back to an older folder before any node had taken it, ran on, and then returned to the rebuilt
folder. That map had no say on the versions that it had skipped, so it vouched for nodes that were past its sources. The skipped versions now have an era of their own.

The simulator had also stopped reaching the refusal for overload, which its check of coverage showed. It now has a surge. My first version woke each held request in a turn of its own, and each
turn made a waiter for every held request, so one run took 68 GB.

### Where pauses, streamed results and name filters meet

These were built side by side, so f602f98 was checked by someone who wrote none of them. The machine had a load of 45 to 80 on 32 cores, which makes every time below too long.

| check | result |
| --- | --- |
| Random faults, with and without the witnesses: seed 7311, 40 rounds each | passed |
| The cramped engine with `invariants`: 60 seeds from 7001 | passed |
| A script against Valkey on nodes of 256 MiB: `COPY`, `RENAME`, the `STORE` forms and range removals, in pipelines and blocks, with resends and rollbacks. Kills, wipes, pauses, moves, backup and restore; twice from folders of 0.1.0 | six runs ended with about 50,000 replies equal. Two stopped at a difference, and one was ended by hand |
| Pipelines of reads and writes of one key through the gateway, under 19 faults | 729,000 replies right |
| Reading every path that commits a name | each feeds the filter, and no filter is made for a generation that a job fills |
| Large collections of 60,000 elements: seed 7312, run twice | **failed twice**, with no wrong reply: see the first and third fault below |

One of the two differences was the documented `-0`. The other had the same signs (equal lengths, negative weights in use), but its detail was not kept. None came once `-0` counted as `0`.

No write was lost or doubled. Three faults were found and not fixed:

- **The gateway hangs up when a node dies during a streamed read.** It used to gather the reply, and so could ask again. The rest of that client's pipeline is then in doubt.
- **A pinned read can be refused as a write.** If another client has just made the key larger than a stored reply may be, a plain `LRANGE` gets `OOM`: 21 of 22,928 replies in a test that aimed at it.
- **A call reads cold members one at a time**, beyond the first 1,024. `SADD` of 12,000 took 1.1 s cold and 0.01 s warm. Stack dumps show other partitions' large writes waiting for the permit to grow meanwhile.
  After a kill of all nodes one partition served nothing for 70 s, while status said healthy. That looked like a lost wake-up, but 24 more such kills showed only these slow replays, of up to 10 s an entry.
  They are the likely cause, also of a last check of large collections that overran its 90 s, but neither case was caught in the act.

## Edges, matches and pops together

Seven runs of the black-box checker, from 1c1e5c19 to 0bcfc35e, had 4,257,599 operations under 430 faults. Two had five copies. Six of them added edges, changes of the home, and some of these loads:

| load | count | outcome |
| --- | --- | --- |
| Plain writes whose client leaves unanswered, with a newer write 1.3 s later | 3,198 | None landed on the newer data |
| Pipelines of plain pops, in commands, scripts and blocks, whose workers wait | 727,467 jobs | None came twice. 42 were lost, all in runs that killed the worker's own node or gateway ([Q2](bugs/Q2.md)). The two runs without kills lost none |
| Matches on one board, beside reads of scores and profiles | 19,117 | Exact, and no read was stale |

One run failed, since [a waiter was passed](bugs/M12.md) at its own gateway. Workers that do not pipeline, most of which hang up on purpose, lost 41 jobs, 39 of them in the one run with the checker's proxy for the Go client.
The seeds of that run and of one other were played again with only those workers, which now closed one side and noted what still came. In 153 faults they lost 54 jobs:

| lost | how |
| --- | --- |
| 52 | The Go client returned the job, and the proxy wrote it to a worker that had left. The proxy never ends a call's context for that, so Tallow has no part in it |
| 1 | Its worker's node was killed during the pop |
| 1 | Its worker's gateway was killed during a pop. Two Go calls at about the same place in the queue also ended in `ErrUnknown`, each with an ID to ask by |

No worker that hung up on a node or gateway lost a job. The last two were matched by time, and are losses that the guarantees list.
A third run, on five copies, lost eight more. Seven went with a kill of all nodes, and one showed [a new bug](bugs/Q2.md#a-node-whose-copy-is-replaced).

Three more bugs were found by reading: [a retried pop](bugs/retried-pop-found-nothing.md), [impatient parts](bugs/impatient-parts.md) and [a late `FLUSHALL`](bugs/late-cancel.md).

## Marks and pipelines at copies

Connections at edges and gateways sent pipelines of up to 800 commands: updates with and without request IDs, ranks, scores, pages, blocks, and other keys of the partition. Each had a member of its own, so every reply was known exactly, and all reads of all members had to fit one order.
Meanwhile the board was replaced by itself in five ways, a second board expired, and users lost their rights.

Ten runs had 5,559,214 operations under 425 faults, and no wrong answer. One had five copies, one rolled from 0.4.0, and one drew 741,211 refusals for overload. Three put half of all keys, with their pops, `WATCH` and `RENAME`, in a partition whose edges came and went.

| found | how |
| --- | --- |
| [A small board's lost reads](bugs/small-board-lost-reads.md) | 71 reads got `UNKNOWN` beside an acknowledged update in 255 faults before the fix, and none in 148 after it |
| [One timeout for all](bugs/one-timeout-ended-a-shared-stream.md) | By reading |
| [A refusal of several keys](bugs/refusal-of-several-keys.md) | By reading |

go-redis, redis-py, ioredis and node-redis got exact replies through a gateway, and the first two in cluster mode as well, while edges were added and dropped.
In cluster mode, ioredis and node-redis send commands that are not awaited one by one, and follow each `MOVED` alone. 43 of their 34,260 replies were out of order. The first came as an edge opened, which is the limit that `docs/leaderboards.md` gives. The others were not traced.

With two partitions on a starved machine, some moves of the hot one took 27 to 41 s, while it served. In the one log that was read, that time passed before the handover began. That was not traced either.

## Mixed pipelines of blocks

Gateway connections sent pipelines of up to 800 matches, trades, reading blocks and single commands, with and without request IDs and `TALLOW PIPELINE`. Each write appended its name to a log in every slot that it used, and each read took their lengths.
The final logs show whether a block was torn, lost or doubled, whether a refused one ran, each connection's order, rule 4, and any cycle of dependencies and real time. A client that now and then took a reply for a refusal made the check fail.

Eight runs had 75,162 answers, 1,133,777 refusals and 24,967 attempts in doubt, under 247 kills, pauses, moves, broken links and lost gateways. Three overloaded the gateways, and one had two hot boards.
Nothing was torn, lost, doubled or out of order, and nothing ran behind a refusal that had to hold it back. Some commands [ran behind an `UNKNOWN`](bugs/commands-behind-a-match-in-doubt.md), and [a few crowded players](bugs/crowded-mixed-pipelines.md) cost needless refusals.
Reading found two more ways for [a block to start late](bugs/late-cancel.md). 573 intersections and differences with a board of 60,000, named in any place but first, gave Valkey's replies.
