# When a replica counts as ready, and when a repair skips the grace

## A last copy waited out the grace

With two of a partition's machines dead, the survivor served nothing for all of `--repair-after`. Only a broken link between two survivors skipped the grace.

The two cases are one rule now (`failover/stalls.go`): a partition is stalled if it has lost a replica and no two of the rest can form a set.

| choice | why |
| --- | --- |
| A node is missing after 2 s, not at the 3 s that mark it down | The copy has then begun within 3 s. With four machines and a small partition, it served again 2.7 s after the kills, against 60 s |
| A survivor must suspect each missing node | Nodes that only the controllers cannot hear may be serving. Without this, a cut between the controllers and two racks starts unthrottled copies |
| One newcomer, not two | Both copies would come from the one survivor, at half the rate each. The other replica keeps its grace, and may return |
| A third lane in `dispatch.go` | Sorting the queue was not enough: ordinary repairs that had started filled the node's 256 MiB, and the outage waited for them |

The cost: if a cluster's machines come back from a power cut many seconds apart, a partition whose recorded primary returns first is copied, perhaps for nothing. The lane bounds that waste, and
what has not started is dropped when the others return.

## Status passed while a node loaded its board

A replica joins the set by its log alone, and must: a loading backup is what lets the primary commit when the other backup goes. So readiness is a second property, which decides no commit.

| design | verdict |
| --- | --- |
| Keep a loading replica out of the set | Two restarts in a row would stop writes, which is the fault that was to be cured |
| Let the primary judge by the applied position in acks | An idle board has nothing to apply, and still takes seconds to load |
| Record readiness in the map | One source for all readers, but a controllers' commit for each change, and nothing gained before the level rises. A rolling upgrade is when it matters most |
| **The replica judges itself, and tells the controllers in its report and its leader in its acks** | Chosen. The report works at any level. The second kind of ack waits for level 4 |

A threshold on the number of unapplied entries would flap: 2,000 entries are 20 ms at 100,000 a second, and minutes on a quiet board. So the rule is in time, with a gap between its two
thresholds. A replica becomes ready once it has applied a commit within 500 ms of hearing of it, and ceases to be after 4 s.

Comparing with the end of its own log was a wrong first idea. A standby learns of a seldom written partition's commit only with the next entry, so it would never have counted as ready.

Status must not pass in the moment between a set's recording and the newcomer's next report. So a member counts only once it reports from that map, and it proves itself again on joining.

Not covered: a board that only reads have brought into the primary's memory is not loaded on the backups.

Requiring readiness at the end of each simulated run found an older fault, in seed 15366 of 40,000. A backup that found its copy damaged said so once. If that hello was lost and nothing was written,
the copy stayed damaged, under `HEALTHY`. It now repeats the hello each second.
