# Q2: an element that was popped for a client that had hung up was lost

Found by the developers of blocking pops.

**How it showed.** A client hung up while its blocking pop committed, and the primary was replaced. The element was gone.

**Cause.** Only that node knew that the element was to be pushed back, and it could no longer write.

**Fix.** The pop is [provisional](../provisional-pops.md). A deposed node takes its verdict to the next primary (`node/verdicts.go`). That page shows why the element is still lost if the node dies, or stays away for over a second while others want the key.

**Second fix.** A review found three losses that no argument covered: a gateway that died before its take committed, one that had frozen before the push, and the sweep after a minute of a take that nobody waited for.
The primary now [holds each reply](../released-replies.md) until its owner has answered and a backup has heard, and withdraws a take that was never released. That also covers a primary that dies with its own clients' takes in its log.
A released take stays open for as long as nobody wants its key.

**Third fix.** A tester found that the backups heard of a release while the gateway was still being asked, and by one number for all keys. So the pop of a gateway that had long been silent ran if its primary died.
They now hear of each take by name, once its gateway has answered (`replica/popset.go`). The gateway is asked again meanwhile, so that its last word is still only one round trip before its reply.

That was first written in 84a6cbcf, and set aside for want of a tester. Its review found no way to deliver a job twice: a mark only grows, a successor adds every open take to it, and no reply leaves before a quorum's mark has that take.
It found one fault. The gateway's silence was summed over both questions, so one that needed half a second for each would never have had a key that others wanted.

**Limits.** Two losses are proved necessary. Both proofs assume only that a job must not be delivered twice, that a key must serve again although a process stays silent, and that the client sends no receipt.

1. *The owner fails just before its write* (`TestLimitOwnerThatFailsInItsLastRoundTripLosesItsJob`). Take a run in which the owner writes the reply and dies at once, before it sends anything more. In a second run it dies just before that write.
   The survivors have seen the same in both. The first forbids them to withdraw the pop, so they run it in the second too. The owner can't write on its own say, since a withdrawal might cross the write. So it needs an answer to its last message, and the window is a round trip.
2. *The owner fails a little earlier, and the primary dies too* (`TestOpenBugGatewayThatFailsBetweenItsAnswersLosesItsJobIfItsPrimaryDies`). The backups may withdraw a pop only if they know that no reply has left, so they must have been told otherwise before one does.
   Once they have, a run in which the primary then released the reply and one in which it did not look the same to them. Telling them takes a round trip, which comes before the one above.

The proofs say nothing of how many jobs are in the window. That is the rate of pops times the window, so it [grew with the rate](../pops-released-together.md#what-it-costs-in-safety).

**Still open** (`TestOpenBugSilentGatewayLosesItsJobIfItsPrimaryDiesAndABackupRestarts`). If the owner and the primary fail, and a backup restarts or is moved, the survivors may not know what the backups had heard, and run the lowest pop of each stack. Below level 7 they run the whole stack: see [the fix](../pops-one-at-a-time.md).
That is no limit. Backups could sync what they hear, at a second sync in each pop's wait, or keep it where a killed process would find it.
Neither is built. The first [halves a key's rate](#syncing-what-the-backups-hear). The second does nothing for a power cut, and a stale copy of it would deliver a job twice, which no simulator would catch.

**Cost.** See that page. The third fix adds a round trip to each pop through a gateway, and changes two messages that only feature level 5 sends. Its tester's frozen gateway and failing primary lost 23 of 96 jobs before, and none of 384 after. At a round trip of 20 ms, a hot key passed about 25% fewer pops.
These are pops in 3 s from one list through the gateway, in three alternating runs on a busy machine. Every job was accounted for.

| clients | before | after |
| --- | --- | --- |
| 1 | 660, 589, 1,130 | 561, 494, 568 |
| 40 | 1,168, 1,406, 1,626 | 1,223, 1,403, 1,226 |
| 150 | 2,141, 2,197, 2,569 | 1,777, 2,256, 1,511 |

With it, a black-box checker lost 5 jobs in 115 mixed faults on three and five copies. All were popped at nodes, and none came twice.

**Tests.** `TestEachJobIsReceivedOrRemains`, `TestFrozenGatewayKeepsNoJob`, `TestJobRemainsIfItsOwnerIsKilledBeforeTheCommit`, `TestJobRemainsIfItsGatewayIsSilentAndItsPrimaryDies`, `replica/offers_test.go`.
The simulator sends no provisional takes, so it says nothing of these fixes.

## Syncing what the backups hear

A trial build had each backup write a record to its log, and sync it, before it answered a release. The record was empty, so this shows only the cost.
These are `LPOP`s in 3 s from one list through a gateway, with a delay in every sync. The two builds ran alternately on a crowded machine, which disturbed the second row most.

| delay | workers | in memory | synced |
| --- | --- | --- | --- |
| 10 ms | 1 | 100, 105, 137 | 66, 73, 72 |
| 10 ms | 150 | 1,820, 1,838, 4,262 | 726, 1,834, 1,722 |
| 100 ms | 1 | 22, 22, 24 | 11, 13, 13 |
| 100 ms | 150 | 543, 526, 593 | 288, 320, 313 |

**It was not finished.** No pop was refused, but the last row's wait of 1.4 to 1.6 s is about that at which they time out, which was [M24](M24.md). And it would cut the loss to 16 jobs of a key, not to none.
If every replica crashes, the survivors know only what was synced. So any design that lets a key's replies out *n* to a sync leaves *n* in doubt, and only the pops of a gateway that was already silent can all be saved.

The rest of the work was judged by reading. The record must outlast trimming, or an idle partition forgets it. It must count for nothing in a folder that has gone back, since a stale one delivers a job twice. And it does nothing for a move, whose new replica has heard nothing.

With three copies, a restart alone does not bring this loss about while the primary is away: the partition then waits for that node (R6). It takes a restart of all three, or one just after the backup has answered the failover.

## A node whose copy is replaced

**How it showed.** A checker lost one job this way, in 51 faults on five copies with a `--repair-after` of 3 s.
A primary told its backups of its own client's pop, and was cut off before their answers came. Its successor ran the pop. The old primary would have learned that from the log, and delivered the reply. But its replica had been moved meanwhile, so it answered `UNKNOWN`.

**Fix** (P6). A gateway asks again under its request ID, and a node's own pop has none. From level 6 a slot remembers each such pop that it has run without its node.
A deposed node that loses its copy keeps the reply, withdraws the pop, and delivers the reply if it is told that this came too late (`serve/strays.go`). Otherwise its client gets `UNKNOWN` as before, and the job is in its list.

The record has the date of the pop's lock. That of its name would not do: a `BLPOP` is named as it begins to wait, which may be longer ago than IDs are kept.
It is written only when the primary gives the verdict, so a pop that its node confirms costs nothing more. Below level 7 a full disk leaves none. A client waits for five minutes at most.

**Tests.** `TestCutOffNodeWhoseCopyIsReplacedAsksWhetherItsPopHasRun` and `TestLateWithdrawalLearnsWhetherANodesPopWasRunWithoutIt`.
Real processes were tried with a build that dropped the backups' answers on demand. A cut and a move lost the job of a `BLPOP` and of an `LPOP` without the fix, and neither with it, nor did a pause.

### An impatient client

A client is impatient if its pipeline has a plain update, or a pop that has already returned something. It would repeat the first and drop the second if it gave up, so its pops wait 4 s at most.

**How it showed.** On real processes, 48 connections sent pipelines of one to three pops to a primary, for 16 lists. The primary went deaf, was cut off 20 ms later, and was replaced. Others then read the lists.

| the cut | jobs lost | jobs delivered twice |
| --- | --- | --- |
| About 3.5 s, with the fix above | 2 to 6, in four cuts of five | 0 |
| The same, with the fix below | 0 in twelve cuts, two of them with a restart of the next primary | 0 |
| 6 to 8 s, with or without a new replica | 4 to 7, in three cuts of seven | not counted in those three |

**Cause and fix.** A node that lost its copy asked only about the pops of patient clients, and gave up the others at once, though they had time left. Now one rule ends a held reply, with or without a copy (`isOutOfTime`). The test has two more cases.

**A longer cut** outlasted that time. The client got `UNKNOWN`, the withdrawal could not reach the next primary, and that ran the pop. A tester with a record of all requests (a model) showed it again at release 0.5.0.
Now a pop of which the backups may have heard never ends in `UNKNOWN` while its client is there, for five minutes, as at a gateway. Nor does a final pop. The cost is that its pipeline outlasts rule 1.
`TestCutOffNodeKeepsAnImpatientClientWaitingForAPopThatBackupsMayHaveHeardOf` and `TestFinalPopNeverEndsInDoubtWhileItsClientWaits` show it.

## Second reader

**The first proof holds, for one element of a key.** A server that releases one reply at a time loses no more. The other seven are the price of releasing a stack together, so "no server can save" them was too wide.

**The second proof fails.** It assumes that the primary tells the backups, in a round trip before the owner's last. The owner could send its last message to the primary and the backups at once, and write when the primary and a quorum have answered.
A successor then runs only the pops whose owner has sent that message. That is the first proof's window, whether or not the primary dies. It costs the owner a request to each backup, and was not built.

**The first part is fixed:** pops are [released one at a time](../pops-one-at-a-time.md). The second is open, and costs one element of a key where it cost 16.

**A frozen gateway's pipelines.** A tester froze a gateway for 5 s while its primary was killed. The next primary ran the pops that had been released. On waking, the gateway found its link dead and its time over, and answered `UNKNOWN` to pipelines whose clients still waited.
Up to 43 jobs were lost in a freeze, and up to 5 with release 0.4.0. A pop in doubt then got its time anew after a freeze, and eight such freezes lost none. [One rule](pipelined-pops-cut-off.md) has since replaced that detection.
