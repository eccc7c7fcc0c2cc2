# The last check against the promises

The check was made four times, each time apart from the work that it checks. The list below was made from the promises and the manual, before reading the source.
Unless it says otherwise, a run was on loopback, on one busy shared machine. So the runs say much about right answers and nothing about speed.

## The promises, and what checks each

The *record* is the history that Porcupine checks ([testing](../docs/contributing.md)). It missed several promises, so *witnesses* were added: `internal/faults/witness*_test.go`.
They run beside the record, with drains and wholly full disks among the faults.
Both use few kinds of command. So the second check added *twins*: large values that are kept alike in Tallow and in Valkey (`internal/faults/twin*_test.go`).

| promise | checked by | outcome |
| --- | --- | --- |
| An acknowledged write survives a crash, a power cut and one lost disk | record, benchmark's ledger, `TestPowerLoss` | held |
| A command or block on one slot is atomic and linearizable | record | held |
| No reader sees part of a change, in a collection large enough to be paged and streamed | witness: four types of 2,500 elements, with `LMOVE` and `SMOVE` | held |
| A large value of each type holds exactly what was acknowledged, whatever changed it and wherever it is stored | twins | held |
| A read in a pipeline sees the writes before it, and none after | twins | held |
| A request ID takes effect once, and always gets the first reply, in either protocol | record; redis-py with its recipe | held |
| Other arguments get `IDREUSED` | record | held |
| An ID outlives `RENAME`, in all three forms. `IDEXPIRED` never comes early, and never with a second run | witness: IDs with seconds left to live | held |
| A refusal changed nothing. After doubt, the gateway and Go client give the stored reply or `UNKNOWN` | record | held |
| A connection's commands to a partition take effect in order | witness: pipelines through a node, the gateway and the Go client | held |
| Versions rise, and one writer wins each | record | held |
| `WATCH` lets one writer win, across failovers | witness: three clients compete | held |
| A split command is whole or `UNKNOWN`, and `ONCE` covers every part | witness: `MSET`, and `DEL` sent twice | held |
| A `SCAN` through the gateway misses no lasting key | witness | held |
| Nothing is atomic across slots | a limit, so there is nothing to check | |
| A deposed or cut-off primary serves nothing | record's bare client, scenarios, simulator | held |
| An old or empty disk catches up before it counts | record, scenarios, simulator | held |
| One wrong clock expires no key early | record, to within 1.1 s | held |
| A crash never costs a sound disk its data | simulator | **broken in the first check; fixed** |
| A full disk loses nothing, and the node exits | scenarios, and among random faults | nothing lost; **one exit was a panic in the first check; fixed** |
| A long command sets off no failover | `node.TestHugeCommandsSetOffNoFailover` | **two gaps in the first check; fixed** |

To see that the witnesses can fail, every disk was rolled back under them once. Sixteen of the nineteen objected. The writer and `SCAN` had nothing to lose, and one pipeline was not caught in flight.

## The fourth check

The third check's record was made again after the last changes: a busy edge's [sparing of packets](busy-edges.md), the bound on calls at copies, and a standby's entries from memory.
Its first run **failed**: in an overload, [a write ran behind one that had been refused](bugs/write-behind-a-stale-one.md). That is fixed.
The fault is rare, so the runs that held say little about the fix. Its page has a direct comparison.

| commit | seeds with three copies | with five | result |
| --- | --- | --- | --- |
| cfc8481a | 9101 | | **failed**, in that one pipeline |
| 50b6a7d4, still without the fix | 9104, 9107 | 9102, 9105 | held |
| 20c9c761 | 9202 | 9108 | held |
| a7c88a7a | 9110, 9113, 9204 | 9111, 9203 | held |

The 12 runs had 7.7 million operations in 9.2 million attempts, 258 faults and 2.1 million records in feeds. Each that held caught its seven planted faults. Recovery from the overload took 7 to 15 s.

The changes were also tried one by one:

| change | trial | result |
| --- | --- | --- |
| A byte left in the socket, held replies and naps | 13 scenes at edges and a gateway, plain and with TLS, while the primary was stopped again and again. They had half-closes, `QUIT`, resets, requests in pieces, deep pipelines, slow readers, pops and subscribers. One run dropped its edges | No hang, lost reply or spinning process in 3.8 million replies |
| The same | go-redis, redis-py, ioredis and node-redis in cluster mode, beside those scenes | 1.7 million ranks, all right |
| `SET ... IFNE` and `DELEX` | Blocks and scripts across slots, request IDs, a feed, notifications, users, and a roll from 0.4.0 | Right. The rule `+delex` is accepted and grants nothing, since the command goes with `DEL` |
| Their authors' tests | 18 faults were put into the code for edges and recent entries | 16 were caught. A reset at a close, and a chunk that passes the last committed entry, now have tests too |

The changes to socket threads were only read.

## The third check

Edges, copies, bundles, open shares, feeds and the standby had each been checked alone. This check put them in **one record**, at 0af30b6d, d2878182 and 0aeefe33. Its harness shares no code with the project, and is not in the repository.

A source and a standby each had three or five copies, three more nodes than that, and two gateways, with every process in its own network namespace.
About 60 connections sent updates, ranks, matches, pushes and pops to gateways, edges and backups, with request IDs and without. Some hung up after 150 ms and retried elsewhere.
Each run ended in a disaster: the regions were cut apart under load, the standby was promoted, the writes were resent, and the old source followed and took over again.

The feed names an order of all writes, so no search is needed. A model replays it, and must give every client's reply and the cluster's final state. Each read must then fit a place in that order.

| promise | how it was checked |
| --- | --- |
| An acknowledged write survives, and one with an ID runs once | It is in the feed once, and every retry got the model's reply |
| A refusal has changed nothing, and holds back what is behind it | No record, and no place before its first attempt that was not refused. The second part only in pipelines of up to 12 |
| Scores, ranks and pages are linearizable at copies, backups and deposed nodes, and keep a pipeline's order | Each read's place follows all that had ended before it, and its pipeline's earlier commands |
| A match is whole and strictly serializable | A wallet equals the low bits of its player's score, in replies, reading blocks and lone `GET`s |
| No job comes twice, and none is lost unless its connection is | The lists are replayed too. One job was lost, in a run where five plain pops lost their connections |
| An update's own error costs its neighbours nothing | `IDREUSED`, `IDEXPIRED` and `ERR` among the updates, in the later runs |
| A feed has each change once, in order, and shows a gap where history forks | The replay. A reader that ran throughout got the same records |
| A switch loses nothing. A promotion keeps one instant, and the IDs | The standby's history is a beginning of the source's, with all that was acknowledged before the instant. After the resend, boards and wallets are equal but for lost plain writes |
| A replaced source stops serving, and its copies forget its lost writes | Reads at each of its nodes and gateways |
| A board serves again after an overload | 226 more connections for 10 s, with pipelines of up to 300, an edge that is stopped nine tenths of the time, and the primary half |

**All 13 runs held**, eight with three copies and five with five. They had 5.4 million operations in 7.4 million attempts, of which 4.0 million were refused for overload. The feeds had 1.1 million records, and 109,530 writes were resent.
The 289 faults were 64 kills, 41 moves, 39 pauses, 39 cuts, 26 wiped disks, 23 switches, 15 outages of a partition or cluster, 11 replacements of the board, 8 overloads, 8 restarts, 8 changes of edges and 7 cuts between the regions.
Five earlier runs are not counted. Four found nothing before the harness crashed in its self-test, and one objected to a `reset` gap after a promotion, which the manual allows.

Each run planted seven faults in its own record, such as a stale read, half a match and a doubled resend, and all 91 were caught. So was a build in which a mark's reads see later changes.

**Recovery from an overload was slow.** Every gateway and edge answered promptly again after 12 to 27 s, once the flood's retries had drained. The load average was 50 to 900, and one side run took 50 s.
On four less crowded cores it took 12 to 13 s, during which an edge served about 2,000 requests a second and refused 20,000. Perhaps a few deep pipelines fill its room, and then take a round trip for each change between reads and writes. That is not proved, and the crowding has not been ruled out.

Apart from that, one connection sent about 20,000 pipelined commands to a gateway's copy and to Valkey, with 27 kinds of change, such as replacing the board. All replies were equal.

Not checked: the Go client and the adapters, power cuts, old disks, TLS, expiry, feeds that overflow or are trimmed, consumer groups, and more than one board.

## Valkey's suite, and the slow black-box cases

Valkey 9.1.0's suite ran in external mode through the gateway of a `tallow dev`, at c6b37f87: 27 files, for the types, scripts, functions, blocks, pub/sub and the protocol.
A private copy of its harness ignored encodings, `DEBUG RELOAD`, `SET-ACTIVE-EXPIRE`, `RESETSTAT` and `OBJECT REFCOUNT`, and reconnected after a failure.
The tests of fields' expiry lost their checks of `INFO` and of events. Tests of replication, saving and `maxmemory` were left out, as were one of 10,000 libraries and most that need a server of their own.

| tests | outcome |
| ---: | --- |
| 2,224 | passed |
| 275 | need a command or setting that Tallow lacks, mostly `DEBUG` |
| 32 | use `SORT` across slots |
| 90 | others, with 75 names, each run again alone. Four names then passed, having failed only behind a `DEBUG` test. The rest want `INFO`'s counters, another wording, or a difference such as the order of unsorted geo results |

It found one bug, fixed before those counts: an inline command could not mix quoted and bare parts in a word. Its tests of notifications mostly need classes that Tallow lacks, so 57 scenes were sent to both with `KEgx`. All replies and all 124 messages were equal.

Of the 38 black-box cases of outages and bounds, 35 passed, on eight cores with a load average of 40 to 150. One found [a real stall](bugs/slow-readers-as-overload.md).
One could not load its keys in time, in three tries. In one, 828 and 131 plain updates of boards beyond memory got `UNKNOWN`, where 0.4.0 gave none and served a third as many.
With `--plain-write-timeout 10s` it was still 30, so the contract's 1.5 s is not the whole cause. **That is [open](bugs/doubt-over-cold-boards.md).**
At a7c88a7a, with less load, the case that could not load its keys passed twice of twice, and that of the stall eight times of eight.

Two cases of a rebalance fail on a crowded machine and pass alone. In one, a hot partition goes to the new node. It does so in 0.4.0 too, for the spare cores there, and the case passes if the round ends first.
One run moved all four. The planner does that when machines have about four idle cores, but that run left no log.

## The second check

Since the first, reads came to be confirmed by link and commits announced lazily, and client loops to move between goroutines. The store gained slabs, score buckets,
lists with holes, mirrors and bulk-built results. The load average was 20 to 65.

### Runs

"All three" is `-run RandomFaults`: the record alone, with the witnesses, and with the twins. Attempts are those of the record. Replies are those compared with Valkey's.

| run | commit | seed | size | result |
| --- | --- | --- | --- | --- |
| Record; witnesses | 08deaf5 | 70101 | 100 rounds each, 398,597 attempts | passed |
| Twins | d17e34b | 70102 | stopped in round 31 | **failed**, through the test: see below |
| Twins | 4c085f8 | 70102 | 80 rounds, 1,739,658 replies | passed |
| Twins, with TLS | d17e34b | 70103 | 60 rounds, 687,425 replies | passed |
| Twins, `--memory 160MiB` | 4c085f8 | 70104 | 30 rounds, 230,139 replies | passed |
| The same with 978 MiB of values, so 3.7 times the budget on an average node | e185274 | 70105 | 25 rounds, 496,096 replies | passed |
| Twins, with servers built with `-race` | 0651c20 | 70106 | 15 rounds, 253,323 replies | passed, but one move did not end: see below |
| Twins of 60,000 elements | 0651c20 | 70107 | stopped in round 11 | **failed**, at a limit: see below |
| All three, with client loops patched to leave or return at random every 10 ms | 0651c20 | 70108 | 30 rounds each, 186,145 attempts, 170,023 replies | passed |
| Twins of 60,000 elements, `--memory 2GiB` | ead3e3c | 70107 | 25 rounds, 261,735 replies | passed |
| Record; witnesses | ead3e3c | 70201 | 200 rounds each, 858,070 attempts | passed |
| `TestPowerLoss` | ead3e3c | 70202 | 10 cuts of all machines and 10 of one | passed |
| Twins | ead3e3c | 70203 | 100 rounds, 687,557 replies | passed |
| Twins, 591 MiB of values, `--memory 160MiB` | ead3e3c | 70204 | 20 rounds, 144,311 replies | passed |
| All three, with TLS | ead3e3c | 70205 | 40 rounds each, 258,157 attempts, 279,545 replies | passed |
| Twins, with the long-lived values of cf3fdeb | ead3e3c | 70206 | 50 rounds, 409,221 replies | passed |
| All of `internal/faults`, `internal/movetest` and `examples/recipes` | ead3e3c | default | default lengths | passed |
| [On separate machines](stall-runs.md#on-separate-machines) | ead3e3c | | 3 network cuts, 3 power cuts of one machine and 5 of all, and clock steps; 391,817 attempts | passed |
| Simulator | 08deaf5, af8986f | 1 to 1,000,000 at each | the second took 8 minutes on 10 cores | passed |

The runs at d17e34b and 4c085f8 were made just before those commits were rebased.

### What was found

No lost write, repeated write or wrong answer.

- **A limit was not stated in full.** A block on a long list got `OOM`. What `COPY`, `LINSERT` and `LREM` may write anew is added up over a block. [Limits](../docs/limits.md) now says so, and the seed was run again with more memory.
- **A handover waits for a node that cannot keep up.** With `-race` on starved cores, one `tallow move` was still waiting when the test ended it after 90 s. The cluster stayed whole, and the later moves ended.
- **One failure was the test's own.** A write in doubt whose retry is refused for a low disk rightly stays `UNKNOWN`, and its twin cannot follow. The twins are spared that fault and the gateway's restart. The record has both.

To see that the twins can fail, four faults were put into the store.

| fault | caught |
| --- | --- |
| A mirror misses removals | in CI's two rounds |
| A trimmed list leaves its extras behind | in two rounds |
| A bulk-built set drops long members | in two rounds |
| A merge of score buckets keeps the wrong mark | **no**, in 40 rounds |

I guessed that values were replaced too often to meet two flushes, and gave some twins long lives (cf3fdeb). That did not catch it either, in 31 rounds. The store's own tests noticed only the garbage that it leaves.
So `store.TestMarksSurviveEveryOrderOfMerging` now merges every history of up to seven changes in every order. It fails with that fault, and passes without.

### Were tests loosened?

Every change to an existing test since 9eea30d was read. Those not named here only add cases or checks.

| change | verdict |
| --- | --- |
| 3589f3f reads each board once more in `TestSortedSetsThatDoNotFitTogetherTakeTurns`, with no retry | Stricter |
| f109c8d has that test wait for `entries_applied_total` before it counts loads | As strict. The bounds are the same, and the upper one now sees a backup's late loads too |
| 29d7ec4 fits two tests in `replica/apply_test.go` to backups that apply in steps | As strict. Old and new both fail with no share kept for others, with no replica sent to the back, and with every replica sent there |
| d085d64 puts reads among the pushes of `client.TestPipelinesSurviveFaultsWithoutErrors` | Stricter |
| 3ee7fcf: `collection/model_test.go` no longer starts a result at the expected value | As strict |

### Not checked

- ioredis, node-redis, rueidis and redis-py met only their recipes' two faults this time: a lost reply and a killed primary.
- No random faults ran during a backup or restore. With TLS, no link between two nodes was cut.
- The twins leave out ranges by name, the leaderboard commands and short expiries. Each key has one writer.
- Nothing moved between nodes on the separate machines, since three hold everything.
- The random faults' load is too light to send client loops off by itself, hence the patched run.
- The simulator still draws a `Silence` of 175 or 300 ms, never the shipped 125 ms.

## The first check

The load average was 65 to 990.

### Runs

| run | commit | size | result |
| --- | --- | --- | --- |
| `TestRandomFaults`, seeds 90511 and 90512 | d74fd02 | 400 rounds, 554,961 attempts | passed |
| `TestWitnessesUnderRandomFaults`, seed 90513 | d74fd02 | 200 rounds, 369,851 attempts | passed |
| The same, seed 90514 | d74fd02 | stopped in round 111 | **failed**, through the rig: see below |
| The same, seed 90514 | 4945f6e | 200 rounds, 365,219 attempts | **failed:** the record and the witnesses held, but a node panicked. See below |
| The same, seed 90514 | 80ab5b2 | 60 rounds | passed |
| The shipped binary, five nodes, 4,096 partitions. 43 faults, each during a move of the board: kills, pauses, wipes, SIGTERM, and everything killed | d74fd02 | 177,847 recorded attempts; 602,533 writes in the benchmark; 20,499 from redis-py, in cluster mode and through the gateway, in both protocols | none wrong, lost or repeated |
| `TestPowerLoss`, seeds 90516 and 90517 | d74fd02, 4945f6e | each 10 cuts of all machines and 10 of one | passed |
| `TestPowerLoss`, seed 90518, and the disk scenarios | 80ab5b2 | 5 cuts of all machines and 5 of one | passed |
| All of `internal/faults`, `internal/movetest` and `examples/recipes`, at their default lengths | 4945f6e | | passed |
| Simulator | d74fd02 | 510,000 seeds, then stopped | **6 failed** |
| Simulator | 8d8ff72 | seeds 1 to 1,000,000, in 15 minutes | all passed |

The power cut was not repeated on separate machines, because none could be started. The runs above shut down ext4 on loop devices, which direct writes survive.

Two changes to the product came after the long runs, neither in the simulated code: 08599d9 has the Go client ping a quiet node, and 80ab5b2 is below.

### What was found

**A crash during a rewind cost a node its whole disk** (seeds 29843, 44886, 57382, 211243, 390093 and 412682). After a forced recovery, a snapshot can take a replica's data back.
The older data could reach the disk before the log was reset. A crash then left a log that starts after the data ends, so the node took its disk for empty, with all its other partitions.
No client got a wrong answer, but one copy of everything was gone. The log is now reset and synced first (8d8ff72). The scenario `crash_while_a_trimmed_log_is_rewound` fails without that.

**A busy node could look dead.** `TestHugeCommandsSetOffNoFailover` had failed once with `MOVED`. Twelve more runs passed, so the cause is not proved, but the code had two gaps (acc8dae).
The first sign of life could come 112 ms after the last heartbeat, which left 13 ms once `Silence` was 125 ms. It now comes within 88 ms. And none came at all if the long turn had already queued a large frame,
which `TestSignsOfLifeDoNotWaitForATurnToEnd` shows. A starved machine can still cause a failover.

**A wholly full disk could end a node with a panic instead of its one-line error.** In Pebble 2.1.7, a blob file whose `Finish` fails is then aborted, and `Abort` uses the file that `Finish` set to nil.
Nothing was lost. The store now fails at the first error in writing a blob file (80ab5b2). `TestFailedBlobFileIsReported` gives the same panic without that.
Only the first 60 of that seed's 200 rounds were run again.

**A 5M-member `ZRANGE` through the gateway** had hit the 10 s timeout. With scores it is 169 MB, and took 4.3 and 5.4 s, against 3.4 s from the node. The gateway collects a whole reply first,
so a slow one ends in `CLUSTERDOWN` and never in part of an answer. This is not changed; the manual now says it.

Two failures were the checks' own. A witness took a broken connection for an empty collection, since go-redis's `ScanSlice` drops the command's error.
And the rig did not restart a node that was still exiting for its full disk when the fault was mended. Each seed was run again after the repair.

### Were tests loosened?

The changes to `internal/faults`, `history`, `movetest`, `sim` and `testcluster` were read for it. Commits that only add files were not, and two large ones to the simulator (2234703, c8526d0) only in part.

| change | verdict |
| --- | --- |
| 54f577a raised `Silence` to 4 s in `TestPrimaryThatReachesOnlyItsBackupsGoesOn`, after a false failover | **Looser.** It is back at the default, where it passed ten times of ten and in the whole suite |
| 61d5e14 made the random faults' full disk a low one, and replaced the backup's full disk by the primary's | **Narrower.** `TestBackupsDiskFills` is back, and the witnesses' faults fill disks wholly. A node may exit in both, as the manual says |
| The same commit made "all disks full" into "all disks nearly full" | **Narrower.** `TestEveryDiskFillsAtOnce` has since closed the gap |
| 54f577a lets the model expire a key right after `PEXPIREAT` | Right: Redis deletes it at once. The tolerance is the same |
| 54f577a waits for a table before it flips a bit | As strict |
| 2234703 replaced "two machines have synced it" by "the recorded primary and a recorded backup have" | Stricter |
| 52fd7c1 rewrote the damaged copy's scenario; 279a17f guards a nil | Stricter; as strict |
| e193b6c lets the benchmark's load take any time before the stalls are measured | A deadline of the set-up, not of a check |
| 18e2c27 moves members of 256 KiB, not 1 MiB | Follows a new limit. Sets no longer straddle 1 MiB to the byte |
| 8981a51 runs the 3,000 writers apart from other scenarios | Same limits and workload. Less load beside it |
| 33dcaeb lets `node.TestSortedSetsThatDoNotFitTogetherTakeTurns` retry a read | **Looser in time:** a turn may now take over 8 s. See 3589f3f above |
| 2de1555 fails where a busy port used to skip | Stricter |
