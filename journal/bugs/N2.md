# N2: writes run behind one that has failed

**Found by** the review of c65b260. They passed it behind a `PUBLISH`, in another slot of its partition, and in the Go client behind a blocking pop.

**Cause.** A command without a key cut a pipeline into calls that knew nothing of each other. The Node adapters stopped only a slot. The Go client ran a blocking command outside its pipeline's turns.

**Fix.** Keyless commands are requests of the same call, and failures [stop partitions](../adapter-calls.md). The Go client gives a blocking command a turn, and notes its failure there.

A write whose `OOM` was lost could also run on its retry, behind later ones. After a lost connection the adapters now look up the IDs of a partition's writes, and withdraw one that a later write has passed.
That left one way: the first attempt is delayed in the network, and is refused after the look-up but before the retry.

**Its fix.** The look-up is now `WATCHID`, which also gives the primary the lane's IDs in their order, under a token. The retries go under `IFWATCHED token`, and the primary refuses one if it has since admitted any attempt at a later ID. The adapter then looks them up again.
The list is only in the primary's memory. A failover or a restart loses it, which refuses the retries too, so nothing is stored or replicated (`exec/engine/idwatch.go`).
The old look-up repeated the whole write in a block whose guard never held. A full disk refused that, and it then told nothing. `WATCHID` is admitted whatever is short.

| other cure | why not |
| --- | --- |
| Fence the writes instead of looking them up | A caller's own ID can't be fenced. And the others would go on under a new stem, so a pipeline's error could no longer name one ID for all |
| Stop a declared pipeline at a refusal | It misses one that comes as the entry is applied, and a full disk would take a round for each write |
| Have each retry name the later IDs, and run only while they are unused | Complete, and the first design. But 1,000 writes to one board would send half a million IDs at each failover |
| Have the look-up bar the first attempt | It can't be told from a caller's own repeat, which would be barred too |
| Give up a write in doubt whenever a later ID can't be fenced | A pipeline under its caller's IDs would end in doubt at every lost connection, which is the main job's ordinary failover |
| Look up the later IDs again behind the retry, and report doubt if one has been used | The write has run out of turn by then. And a late first attempt that was not refused, which is far more common, looks the same |

This guards the retries. A delayed first attempt could still [run out of turn itself](late-first-attempt.md), so a retry that is refused now ends its watch.

**Cost.** After a lost connection, one more round, with a short command for each write that shares its partition with another. Other writes pay a test for nil, or a look in a map for 30 s after a `WATCHID` at their node.

**Test.** `TestRules`: "nothing runs behind a request that was given up", "a write whose refusal is lost never runs behind a later one", "nor does one whose refusal comes after its look-up". `TestWatchedRetryNeverRunsBehindALaterID`.
