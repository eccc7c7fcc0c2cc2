# N2: writes run behind one that has failed

**Found by** the review of c65b260. They passed it behind a `PUBLISH`, in another slot of its partition, and in the Go client behind a blocking pop.

**Cause.** A command without a key cut a pipeline into calls that knew nothing of each other. The Node adapters stopped only a slot. The Go client ran a blocking command outside its pipeline's turns.

**Fix.** Keyless commands are requests of the same call, and failures [stop partitions](../adapter-calls.md). The Go client gives a blocking command a turn, and notes its failure there.

A write whose `OOM` was lost could also run on its retry, behind later ones. After a lost connection the adapters now look up the IDs of a partition's writes, and withdraw one that a later write has passed.
One way remains: the first attempt is delayed in the network, and is refused after the look-up but before the retry.
These cures were weighed, and none was built:

| cure | why not |
| --- | --- |
| Fence the writes instead of looking them up | A caller's own ID can't be fenced. And the others would go on under a new stem, so a pipeline's error could no longer name one ID for all |
| Stop a declared pipeline at a refusal | It misses one that comes as the entry is applied, and a full disk would take a round for each write |
| A guard by which the retry runs only while the later IDs are unused | It would be complete, but needs a new command, in the engine and in three adapters |
| Give up a write in doubt whenever a later ID can't be fenced | Complete, with the first cure for the other IDs. But a pipeline under its caller's IDs would end in doubt at every lost connection, which is the main job's ordinary failover |
| Look up the later IDs again behind the retry, and report doubt if one has been used | The write has run out of turn by then. And a late first attempt that was not refused, which is far more common, looks the same |

The guard was weighed again beside [N47](N47.md), and not begun: it changes what a logged entry does, so it needs a feature level, and the look-ups would stay for clusters below that.

**Cost.** After a lost connection, one more round, with a block for each write that shares its partition with another.

**Test.** `TestRules`: "nothing runs behind a request that was given up", "a write whose refusal is lost never runs behind a later one". `TestOpenBugALateRefusalLetsAWriteRunOutOfTurn` shows what remains.
