# The protocol and the serving of requests are two packages

## The problem

In release 0.4 `repl/replica` had 9,949 lines in 80 files, and was two programs. About half was the protocol. The rest held requests, shed load, parked pops and asked about subscribers, so the package imported `command`, `resp` and `twophase`.
Its `Machine` port had 26 methods. Any function could reach any field: the choice of a commit point sat a few lines from the fencing of Lua scripts. A faster commit path and copies for reads were next, and would have inherited all of it.

## The cut

| | `repl/replica` | `serve` |
| --- | --- | --- |
| Owns | Logs, commits, epochs, the in-sync set, rounds, read indexes, catching up, handovers, the clock | Held and started requests, the apply loop, the core's time, overload, locks, waiters, grants, subscribers |
| Knows of a payload | Its length | Everything |
| Calls | `Machine` (7 methods), each replica's `Service` (7), `Application` (3) | The protocol's exported API, and its own `Machine` |

**The apply loop is in `serve`,** as it is in an application of etcd's Raft. The protocol offers committed entries, and is told how far they have been applied. `serve` also drives the steps, since it divides the core's time.

Three things on the links serve the layer above, and stayed in the protocol because they are counted over replicas and say nothing of commands: free space, claims on it, and the set of released pops.

| option | why not |
| --- | --- |
| The protocol keeps the apply loop, and calls `Apply(entry)` | Slices, previews, runs of entries and replies all need the decoded call. The port would have kept most of its 26 methods |
| A `Ready` value, as in Raft, with no callbacks | A read is answered while its echo's frame is read, and work must be cancelled before a role changes. Putting those off changes the order of events, which would have cost the proof below |
| Claims and releases as opaque notes from `serve` | Their messages have no length, so `serve` would parse inside the protocol's frames, twice with the prefetch. A change of the set also waits for releases |
| Two lists of timers and of due replicas | Each replica would be looked at twice, and the order between the two would need rules |
| `serve`'s unit tests over three real Hosts | Right for the tests of speculative reads, which do that. But some 100 others set one fact, such as a silent backup, in one line. They use `replica.Fixture`, 70 lines that only tests may call |

## Proof that nothing changed

A simulated run draws its random numbers in the order of its events, so any change in what is sent, or when, soon changes the whole trace.
We compared the traces of 1,500 seeds before and after, 300 from each family: plain, small grants, five copies, reads at backups, and ruin. **All 2.6 million lines were the same.** The simulator has no pops, locks or scripts, so for those the evidence is their unit tests, which kept their checks.

Two orders did change, and neither showed: `serve` sweeps a replica after the protocol and not before, and a replica that loses its copy forgets at once that it was waiting for a load.

## Cost

None that we could measure, on a crowded machine. The first four rows are three Hosts in one process, with a Machine and a log that do nothing, in batches of ten requests. They give the fastest and the median of 25 alternating runs.
The last is the CPU time of three real nodes, in eight alternating runs of 10 s at 30,000 operations a second. Its means are 55.5 and 55.6.

| for one request | before | after |
| --- | --- | --- |
| A write to one partition, ns | 1,226 and 1,482 | 1,230 and 1,574 |
| A read of it, ns | 375 and 487 | 395 and 490 |
| Writes over 4,096 partitions, ns | 5,349 and 6,173 | 4,806 and 6,543 |
| Reads over them, ns | 580 and 848 | 615 and 786 |
| The finale, µs | 52.1 to 58.2 | 51.6 to 62.1 |

The split added lines: from 7,440 to 7,850 without comments, imports and the fixture. They are accessors, two more constructors and the ports. `Replica` exports 56 methods, which is the honest width of what serving asks of replication.

## Words

Older pages use the names on the left. The metrics `drafts_accepted_total` and `drafts_dropped_total` keep theirs, since dashboards may use them.

| was | is |
| --- | --- |
| Draft | Speculative read |
| Census, of subscribers | Lookup, and the counts that it gives |
| Briefing | A script's inputs |
| Usual questions | Predictions |
| Rests, laps | The throttle, and periods of catching up |
| Witnesses, of a read | Voters |
| Roaming read | Pattern read |

## Named hooks

The simulators prove their own checks by breaking one rule at a time. Each breakage was a patch that matched exact source text, so the split would have broken about 50 of them, and any edit of such a line broke one.
Now the 171 rules are hooks in the code, `broken.Rule("name")`, which is constantly false without a build tag. All are still caught. A test that takes a second checks that hooks and breakages name each other.

| option | why not |
| --- | --- |
| Comments that a tool expands, as gofail does | They keep the code cleaner, but the compiler does not check them, so a rename would again break them unseen |
| A variable that tests set | A load and a branch in every commit, and a way to break a shipped binary |

The price is deliberately wrong code in the source, which a reader must skip.

## Guessed wrong

- That hooks would make CI much faster. The patches were already built once, and the time goes on the searches.
- That a hook which is constantly false costs nothing. Its call still counts against Go's budget for inlining, and four small functions lost theirs, one of which runs for every key. Comparing the output of `-gcflags=-m` showed it. Those four test a constant first.
- That the protocol needed no care after `Service.Changed`. It had relied on the serving code to make a sealed replica due, and a minimal `Service` in its tests never answered the controllers. It now does that itself.
