# Commits on the whole in-sync set

The wait is gone: an entry now only [leaves for every backup](sent-to-all.md) before its reply.

**Decision:** a commit waits for every in-sync backup that keeps pace, for 50 ms at most. A quorum still suffices, and confirms reads.

## The problem

The review of c65b260 (L7) held that two rows of [what Tallow cannot notice](../docs/guarantees.md#what-tallow-cannot-notice) were choices, which commits and reads on the whole set would close. Both were shown on real processes.

| | story | result |
| --- | --- | --- |
| A | The controllers are down, and all three replicas are healthy. The primary and its partner die under load, and come back rolled back with their marks | The last write was lost in 10 runs of 10, since the third got its entries 20 ms late |
| B | The same, but the third had died before the write | The write is lost |
| C | A primary and a backup are cut off. Copies of both start with their hardware IDs | The pair acknowledges a write that the copies lack |

## Options

| option | A | B | C | what it breaks |
| --- | --- | --- | --- | --- |
| The whole recorded set, for commits and reads (`20647054`) | 0 of 10 lost | No write is acknowledged | No write is acknowledged | With the controllers down, one backup's death stops its partitions: B's write got no answer in 90 s. With them up, writes and reads wait for the drop, which takes 4 s |
| **Every backup that keeps pace** | 0 of 10 lost | Lost | Lost | Nothing |
| The whole set while the controllers are heard, and else a quorum. Not built | Lost | Lost | Lost | In all three stories the primary hears no controller |
| A controller as third witness for a set of two. Not built | As before | Lost, if it falls back without them | Lost | A Raft commit in every write of a degraded partition |
| A lease from the controllers or the third. Not built | Lost | | Closed | As the first, and it trusts clocks |
| A rebooted machine with no hardware ID counts as empty. Not built | | | Closed for those | A power cut would need a forced recovery wherever a node can't read that ID, which only root may |

## Why B and C stay open

Both are now limits, and [L7](bugs/L7-replicas.md) has the proofs in full.

Two promises force both. Reads and writes go on without the controllers, even if a backup dies too. And after a power cut the cluster serves again by itself.

**B.** By the first, the primary and one backup acknowledge a write while nothing else runs. Only their two machines change. Put those back, and every disk is as if the power had failed before the write. By the second, that cluster serves.

**C.** The pair's inputs are those of a run in which the controllers and the third have lost power, so it acknowledges. The others' inputs are those of a run in which the pair lost power and came back, so they serve. No message passes between the two sides.

Even the whole set would leave both once the third has been dropped, since the pair is then the whole set.

### A second reader's verdict

Both arguments hold, but for less than the two rows cover. The next two sections say what came of these designs.

**B** needs a cluster in which nothing else runs. The row also covers one with other live nodes, or with controllers that have yet to hear the marks.
There a commit that goes without its third replica could wait for a **witness**: any node or controller on another machine, which notes the partition's position, and reports it as a mark.
That needs no Raft commit, and can overlap the sync. With no witness in reach the commit goes on, so only story B itself would remain.
It costs a message of level 5, a round on another link for each commit of a degraded partition, and a rule that a failover hears the witnesses.

**C** needs the controllers and the third to fall silent at the same moment. If they go one after the other, the pair can know:

1. A primary serves while it has lately heard the controllers or its whole set, or holds a **waiver** from each member that it does not hear.
2. A backup that has itself lost the controllers gives that waiver, and syncs it. It reports it when they return.
3. The controllers count two rebooted members of a set only once the third has reported no waiver, and the lease of step 1 has run out.

In story C the third still hears the controllers, so it gives no waiver, and the pair stops. With the controllers down first, a backup may die as before.
But one machine's death would stop partitions if it also ended the controllers' majority, and safety would rest on the clocks' rates. So C is a choice between two promises. It has no fix only once the pair is the whole set.

### The witness

It was built without the wait. Each node tells its peers how far its log is synced, in frames that leave anyway, and a peer reports that once it suspects the node (`replica/marks.go`).
For its first second, a new leader admits no node that lacks an exact mark until it has heard the others. So a peer that keeps running exposes any snapshot that is older than about a heartbeat, and the partition refuses requests.

A wait in each commit would add only the snapshots from that last heartbeat. It would put another round into every write of a partition that has just lost a node, and still leave story B.

**What is left of B:** no process that has heard from the holders since their snapshots still runs, and no controller has recorded it.

The scenario is `only_a_peer_knows_that_both_holders_were_rolled_back`. Story B with a fourth node also passed on real processes, but is not kept, since it must sleep for the heartbeat.

### The lease

The commit "Try a lease for a pair that is cut off" lets a primary commit only while it hears its whole set, or has heard the controllers within a second.

| in the simulator | without | with |
| --- | --- | --- |
| A pair is cut off | Acknowledges writes | Acknowledges none |
| A backup dies with the controllers | Serves | Serves nothing for the whole minute |

A waiver can't mend the second row, since the dead backup gives none. Nor does the order of the silences help, as the second reader hoped. Whatever the pair has heard so far, everything that it no longer hears may have lost power since.
So while a backup's death must not stop a partition that has no controllers, no rule at the pair can stop it. A rule at the controllers would have to refuse two machines that rebooted with their own hardware IDs, which is a power cut.

## Cost

Every write now takes a frame and a sync at each backup, where a standby took one in 20 ms, and waits for the slowest. A backup in a farther zone sets the latency, up to 50 ms. One that freezes pauses writes once, for 50 to 75 ms, where it paused them for about a millisecond.

## Tests

`TestCommitWaitsForEveryBackupThatKeepsPace`, `TestBackupThatStragglesIsPassedForAWhile` and `TestDeadBackupIsNotWaitedFor`. Story A is not kept as a test, since a crowded machine may pass the third.
Half of the simulator's runs wait for no straggler, so that they still show a quorum to be enough.
B is `TestLimitBothHoldersAreRolledBackWithTheirMarks`, and C is `TestLimitCopiesWithTheSameHardwareIDServeBesideAPairThatIsCutOff`.
