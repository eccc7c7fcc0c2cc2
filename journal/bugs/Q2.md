# Q2: an element that was popped for a client that had hung up was lost

Found by the developers of blocking pops.

**How it showed.** A client hung up while its blocking pop committed, and the primary was replaced. The element was gone.

**Cause.** Only that node knew that the element was to be pushed back, and it could no longer write.

**Fix.** The pop is [provisional](../provisional-pops.md). A deposed node takes its verdict to the next primary (`node/verdicts.go`). That page shows why the element is still lost if the node dies, or stays away for over a second while others want the key.

**Second fix.** A review found three losses that no argument covered: a gateway that died before its take committed, one that had frozen before the push, and the sweep after a minute of a take that nobody waited for.
The primary now [holds each reply](../released-replies.md) until its owner has answered and a backup has heard, and withdraws a take that was never released. That also covers a primary that dies with its own clients' takes in its log.
A released take stays open for as long as nobody wants its key.

**Third fix.** A tester found that the backups heard of a release while the gateway was still being asked, and by one number for all keys. So the pop of a gateway that had long been silent ran if its primary died.
They now hear of each take by name, once its gateway has answered (`replica/takeset.go`). The gateway is asked again meanwhile, so that its last word is still only one round trip before its reply.

That was first written in 84a6cbcf, and set aside for want of a tester. Its review found no way to deliver a job twice: a mark only grows, a successor adds every open take to it, and no reply leaves before a quorum's mark has that take.
It found one fault. The gateway's silence was summed over both questions, so one that needed half a second for each would never have had a key that others wanted.

**What is left.** [That page](../released-replies.md#what-is-left) has the proofs, and the checker's counts, which have hardly fallen.

| the job is lost if | test |
| --- | --- |
| Its owner fails within the last round trip | `TestOpenBugOwnerThatFailsInItsLastRoundTripLosesItsJob` |
| Its gateway fails between the two answers, and the primary dies before it has withdrawn the take | `TestOpenBugGatewayThatFailsBetweenItsAnswersLosesItsJobIfItsPrimaryDies` |
| Its owner and the primary fail, and a backup restarts or is moved | `TestOpenBugSilentGatewayLosesItsJobIfItsPrimaryDiesAndABackupRestarts` |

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
