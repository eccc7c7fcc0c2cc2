# The simulator

## Problem

A model had tested R1 to R12, but not our code, and not snapshots, trimming, moves or the controllers' own restarts. The bugs that matter need three or four
faults in the right order, which a test on real processes would meet once in days and could not repeat.

## Decisions

**Fakes behind the ports, not a fake kernel.** The Host and the controllers' Core have no I/O, so a heap of events is all the runtime that they need. Running the real log and Pebble
would cover more and cost determinism. Both have crash tests of their own. The fakes instead take every liberty in `replica/ports.go`: a sync covers a random prefix, callbacks come up to 500 ms late,
and the log may be trimmed the moment that it is released.

**Each seed uses only some kinds of fault, and faults follow the protocol's steps.** A set change is in doubt for a millisecond or so. Faults at random times seldom land there, so each report, map change and
snapshot may draw one on itself.

**Check the invariant, not only the outcome.** At first a broken rule showed only once a write was really lost, which takes a further failover with the right node down. Most rules were caught that way, but some
only once in 5,000 seeds, so a real bug of that kind would have been easy to miss. Now every commit, set change, cut and trim checks that the recorded primary and a backup have the last committed entry on disk. Faults aimed
at one backup, or at the primary's link to the controllers, were added at the same time.

| broken rule | failing seeds before | after |
| --- | --- | --- |
| R2 frames of superseded incarnations are heard | 1 in 5,000 | 5 in 2,000 |
| R11 no compare-and-set | 0 in 5,000 | 1 in 2,000 |
| R12 a backup counts while it is being dropped | 1 in 5,000 | 19 or more in 2,000 |
| R12 a drop does not wait | 5 in 5,000 | 19 or more in 2,000 |
| R12 a drop is given up after a timeout | 1 in 5,000 | 6 in 2,000 |

**One patched binary for all broken rules.** Every patch is compiled in at once behind an environment variable, so the whole proof takes one build and about 6 s, and runs in CI.
The price is that patches name lines of source, and must follow when those change. [Named hooks](protocol-and-serving.md#named-hooks) have since replaced them.

**Speed.** A fifth of the time went on `replica.Intact`, which looked at all 16,384 partition IDs at each start; it now takes the log's list. About 40% is the controllers. A 32 MB heap
was slower than 256 MB (6.6 against 4.6 ms a seed).

## Bugs found

Seeds replay only on the simulator as it was then. Each fix is a commit of its own.

| seed | check | cause | fix |
| --- | --- | --- | --- |
| 356 | lost write | A step applies before it logs. A backup that had just cut its log, and had to read its backlog from disk, got the replaced entries and **applied a write that never committed**. 11 of the first 2,000 seeds | Use only what was synced when the read began |
| 1499 | no progress | A primary answered with an uncommitted tail and then lost its disk. Its recorded answer stood for it in every group, so nobody could reach the floor | The latest answers give a floor too |
| 2980 | no progress | A damaged copy had the longest log and the others had restarted. Only it reached the floor, and it was not allowed to lead | See the next row |
| 31511 | lost write | **Our first fix for that**, which left a damaged copy out of the floor. The other member's disk was then rolled back unnoticed | A damaged copy leads as a last resort, passes on its log and resigns |
| 10489 | no progress | A backup's last ack came while it was being probed. An idle partition then pinned the log until its next write | A hello resets what the backup needs |
| 104804 | no progress | After a forced recovery, a replica that had applied the abandoned history was a candidate for a moment. Its marker made it refuse every snapshot | It also rewinds if the snapshot shows that the logs have parted |
| 183610 | no progress | A dead process's registration arrived after its successor's. That would stop a live node, and its lower mark made a sound disk count as empty. 3 in 620,000 seeds | A registration says which incarnations it knew of, and is ignored if its name has registered since |
| 963 | no progress | Draining an empty node was always allowed, even when another drain had nowhere else to go | It is refused |
| 966 | wrong order | A held write was refused for following a refusal, and that was not noted. A write sent in between then ran ahead of its retry | The refusal of a held request is noted |

One more came from comparing the fakes with the real node. The fake store remembered a quarantine across a restart, and the real one did not, so a copy that an audit had outvoted could come back and be made primary.
The store now keeps the verdict, and the fake only does what the port promises.

The controllers' founding rule had never been modelled. No seed has forked or lowered the map.

## What caught each broken rule

First failing seed, at commit c8526d0.

| rule | how it is broken | check | seed |
| --- | --- | --- | --- |
| R1 | a restarted node answers for the recorded incarnation | undurable commit | 4 |
| R2 | frames of superseded incarnations are heard | undurable commit | 371 |
| R3 | a commit does not wait for the primary's disk | undurable commit | 1 |
| R4 | reads are not confirmed; an earlier round confirms one | stale read | 41; 21 |
| R5 | a replica answers and goes on in the old epoch | undurable commit | 283 |
| R6 | one backup's answer is enough; two copies may be empty | undurable commit | 165; 90 |
| R7 | a copy that holds anything is not empty | undurable commit | a scenario |
| R8 | no floor; a long log of an old epoch reaches it | undurable commit | 2; 21 |
| R8 | an epoch gets a second candidate | lost write | 6 |
| R9 | the candidate brings nobody level; a backup cuts at its commit point | undurable commit | 4; 2 |
| R10 | the candidate serves before it is recorded; a failed one is left out of the set | undurable commit | 2; 2 |
| R11 | no compare-and-set; a newcomer counts before it is recorded | undurable commit | a scenario; 2 |
| R12 | a backup counts while it is dropped; the drop does not wait; it is given up after a timeout | undurable commit | 75; 4; 219 |
| founding | any log may found the group; a majority founds it unasked | map fell | 31; 65 |

Before the durability check existed, the breakages of R1, R2, R5, R6 and R8 to R12 were each also seen to lose a write outright, apart from the long log and the compare-and-set.
R7 needs two empty disks, one of them half refilled, and random faults did not arrange that in 5,000 seeds.

## A million seeds

Seeds 1 to 1,000,000 ran at commit c8526d0, in 21 minutes, as ten processes at the lowest priority on a busy machine. They held over 4.1 million failovers, 1.9 million snapshots,
1.1 million empty or old node disks and 148 million answered requests. **No safety check failed.**

Eleven seeds failed the recovery check, all in one way: a node restarted with a condemned but empty copy of a partition that it no longer held, and never dropped the mark.
That is fixed, and the eleven pass on that commit with the fix added. [The last check](final-check.md) ran the million again. An earlier search was stopped after 620,000 seeds, when drains and repair arrived.

### With shared machines, clocks, panics and lost controllers

The million at 1ab6b2f took 26 minutes and 6.7 core-hours. It lost no write and gave no wrong answer, and five seeds failed other checks. A search of 30,000 would most likely have shown none of them.

| seed | what happened | fix |
| --- | --- | --- |
| 982063 | A read paused, the cluster's clock was set, and the read then went into the log ahead of the entry that says so. Its stamp passed for an hour gone by. | A read that needs the log checks again that the replica serves. |
| 217549, 684305 | Every replica was quarantined after a forced recovery and a reopened skip. | See [panics](panics.md). |
| 544140 | Controllers on old folders gave a new process the incarnation that the true map gave to a dead one. The rebuilt map took them for one. | An offer names the map that welcomed the process. One that was welcomed outside the rebuilt history must start again. |
| 343008 | A node joined a set by a snapshot before it knew that its log hung. Then both other members restarted, and the failover waited for its answer. | An install begins only after a sync of the log. Syncing after it left a gap in which a report of damage was forgotten, which seed 68 showed at once. |

With commits on any two disks, seed 854573 stalled. A request to add a backup arrived after that node's fifth restart, when the controllers had forgotten that its folder held that process's writes.
With one truly empty disk beside it, two copies counted as empty. The primary's intact folder had hidden this until then. The controllers now refuse to add a process for which no folder vouches.

Seed 241924 at e9a3d4f moved a partition with a closed skip onto three copies that had its whole log and could apply none of it. The move ended and deleted the last whole copy.
The operator's replay then ran a forgotten entry that no longer panicked. A copy now joins an active set only once it is past the closed skip.

The million at 32697a6, with rounds, commits on any two disks and all of these fixes, lost no write and gave no wrong answer. Two seeds stalled, and are [still open](open-problems.md): 591985 and 644042.

### With marks, clones and controllers in doubt

| seed | what happened | fix |
| --- | --- | --- |
| 59911, 394618 | A folder was put back with the lock that a live process held, which no kernel grants twice. The node took that process for ended. | The simulator leaves that lock out. `rollDiskBack` still copies it, but strikes only within the tolerance for unnoticed disks. |
| 446687 | A folder was copied on its own machine, and the original ran on to mark 229. The copy was then put back to 219 and passed for whole, because the simulator had given it marks of its own. | Both now share the machine's marks. |
| 500262, 633637 | Controllers on old folders reused a map version, so a deposed primary counted an echo and served a stale read. | None yet: [D95](bugs/D95.md). |
