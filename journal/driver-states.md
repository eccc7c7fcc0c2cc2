# The driver's states, and its simulator

**The problem.** A request of `client/driver` had 58 fields, 26 of them booleans, and a queue had 14 more booleans. Which combinations could occur was written nowhere. Three of its words for failure, doom, setback and debt, were its own.
Its only test under random faults ran one kind of write, on real sockets and in real time, and never let a request fail.

## States

| was | is |
| --- | --- |
| `inFlight`, and whether two pointers were set | `requestState`: queued, in flight, answered early, resolving |
| `sentBefore`, `doubtful` | `history`: never sent, harmless, doubtful. It only rises |
| `ownID`, `scoped`, and a made-up ID for steps | `idKind` |
| `write`, `changes`, `readsKey`, `keyed` | `access` |
| `isCheck`, `isStep`, and two pointers | `requestKind` |
| `takesTurns`, `inPipeline` | `callMode` |
| `brief`, `pinned`, `passed` | `pinning` |
| A queue's `stalled` and `resting` | `queueState`: flowing, draining, resting |

Ten booleans remain on a request, each independent of the others. What belongs to one attempt is now one struct, which each send replaces whole.

| older pages say | the code says |
| --- | --- |
| doom | abort |
| setback | failed attempt |
| debt, ledger | owed reply |
| settlement | resolution |
| check | preflight |
| scout | canary |
| seat | permit |
| berth, lookout | wait site, observer |
| opener | ID carrier |

**Cost.** None was measured. `BenchmarkSend` allocates nothing, and 3 million requests took 4.9, 5.1, 5.4 and 4.3 s of user CPU before, and 4.7, 5.3, 4.5 and 3.8 s after, in turns on a busy machine.

**Kept.** The servers no longer make a push wait for the writes of its own partition, since that held up other clients. In the Go client the wait holds up only its own stream, and is exact, so it stays.

## The simulator

| option | verdict |
| --- | --- |
| Take goroutines and timers out of the driver, so that a seed replays exactly | Not built. It means a second way to run every connection, or an event loop under the Go client |
| Run the real server behind it | Not built. That needs sockets, so time could not be simulated |
| **A model of the nodes, in `testing/synctest`** | Chosen. The shipped code runs unchanged, at about 90 seeds or 20,000 requests a second. A seed does not fix the driver's jitter or the order of goroutines |

It catches each of twelve broken rules, most within a dozen seeds.
It has no blocks across slots, which `blocksim` covers, and no blocking commands or provisional pops.

**What it found.** [A delayed first attempt can run out of turn](bugs/late-first-attempt.md), which is fixed.
And twice in about 8,000 seeds, a stream's write ran although the pop before it never did. Both were in doubt, and both callers were told so. The driver had resolved the pop on a new connection, and the old one's packets then arrived: the pop got `IDREUSED`, which stops nothing.
Nothing is lost or repeated, so the check allows it. Fencing the later writes first would close it. *It is [closed now](bugs/write-behind-a-fenced-pop.md).*
