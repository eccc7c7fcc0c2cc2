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

The cost: if two machines are away for only a few seconds, the partitions that they shared are copied for nothing. The lane bounds that waste, and
what has not started is dropped when the others return.

An independent test timed other forms, from the second death until every partition served. The machine was crowded, and `--silence` was 1 s.

| form | served after |
| --- | --- |
| Two machines of two nodes each, killed or frozen 14 s apart | 2.3 s, 3.5 s |
| The survivor is a backup; two primaries die in turn | 1.9 s, 1.9 s |
| 80 MB under a move or a repair at `--copy-rate 1MiB` | 0.9 s, 1.1 s |
| The newcomer dies too; the controllers restart | 2.6 s, 3.3 s |
| The survivor restarts, or the primary dies while a dead backup is still in the set | Not until another returns, or `tallow recover`: R6 has too few answers |

### A test of `tallow recover` that this outdated

One black-box test killed two of three nodes, started a fourth, and required that nothing serve. It then checked that `TALLOW_ACCEPT_DATA_LOSS` in the environment does not confirm a bare `tallow recover`.
Its set-up now fails, and only because of this repair: 3 of its 8 partitions were led by the survivor, which has every acknowledged write, and they serve again. The other 5 stay stuck, as they must.

Its replacement, by someone who did not write the repair, waits for those 3. It requires that no other partition serves and no epoch changes, of all 8, and that the flag then recovers the rest.
It fails at 3df9cb8, as the first did, and passes now. In the project, `cmd/tallow/parse_test.go` checks that the variable is refused, and `TestRecoveryNeedsConfirmationAndFindsASecondCopy` that an unconfirmed recovery changes nothing.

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

At first nothing helped a backup to become ready. Two clients that stored unions of 300,000 members without a pause kept one that had been away for 10 s unready for all of 150 s: it applied no faster than its primary.
Status was right, where 0.2 passed after 2 s, but a rolling restart cannot go on. Under saturating score updates it caught up in 14 to 18 s, load included. Pacing the primary by such a backup, as `pace.go` does by the fastest,
would end the wait, and let one slow machine slow its partitions. [Costly writes now rest](bugs/U7.md) instead.

Requiring readiness at the end of each simulated run found an older fault, in seed 15366 of 40,000. A backup that found its copy damaged said so once. If that hello was lost and nothing was written,
the copy stayed damaged, under `HEALTHY`. It now repeats the hello each second.
