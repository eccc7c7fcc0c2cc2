# A42: an outage cut off a pop

Found by a tester.

**How it showed.** After its primary had restarted, a long pop delivered 26 of 100 elements and lost the rest. And with both backups paused for 7 s, a pop through the gateway got `UNKNOWN`, and removed its job once they were back.

**Cause.** A pop outlasted its timeout only while an attempt was in flight, although its reply was stored. And a primary logs what it gets until it notices that its backups are gone.

**Fix.** A write that takes data and may have run is asked for under its ID for 5 minutes (`client/expiry.go`). A long reply is resumed until it has made no progress for that long.

The gateway can't wait like that for a client with no request ID ([B31](B31.md)). So it sends such a pop only right after its partition has answered, which takes a primary and a backup (`client/check.go`).
If no reply is at hand, a read goes first. A pop that comes during an outage reaches no log, and gets `CLUSTERDOWN`. If its client hangs up meanwhile, it is never sent.

| both backups paused for 7 s | jobs lost before | after |
| --- | --- | --- |
| One pop, 10 ms into the outage | 1 | 0 |
| Eight clients that pop without a pause | 8 | 3, each with `UNKNOWN` |

**Cost.** One more read for a pop, or for a pipeline of them: a lone pop took 1.5 ms instead of 1.2, on a busy machine. Under a request ID there is no such read, and a pop that may have run waits out an outage.

**What that left.** A pop that was on its way when the outage began got `UNKNOWN`, and what it removed was lost. This page argued that no server could close that, since some last message must make the pop take effect.
The argument missed that the reply can go out before that message, while a lock hides the list.

**Second fix.** Pops are [provisional](../provisional-pops.md), and a client that only takes is kept waiting until the outcome is known. That page has the cost. Eight clients that pop through a pause of 7 s now lose nothing.

**Third fix.** A script is provisional if its text names a pop, or a read and a removal, and nothing that adds scores. Whether it keeps to its declared keys is seen when it runs, and so it is for a block that sorts.
A script's client still gets `UNKNOWN` in an outage, but the script is then withdrawn. That costs such scripts most of their [rate on one key](../released-replies.md#cost).

**Fourth fix.** No pop becomes final for having waited, or with the age of its pipeline: [the line moves fast enough](../pops-released-together.md).

**Fifth fix.** [A script's run](../trials.md) says whether it pops, so one that adds scores or builds its commands' names is provisional too. A lock takes the undeclared keys that the run has used.

**Sixth fix.** A tester with a record of all requests (a model) closed the sending side of a connection during `MULTI`, `LPOP`, `INCR` and `EXEC` across slots. The gateway gave the block up at once, and answered `UNKNOWN` for one that had committed.
A block that pops now waits for its pivot's word, for five minutes, and delivers the reply (`TestPopAcrossSlotsDoesNotEndInDoubt`). So its pipeline can outlast rule 1 in an outage.

**Still open** (`TestOpenBugFinalTakeLosesItsJobAfterAHangUp`). The pops that [stay final](../../docs/guarantees.md#pops-without-a-request-id) lose their jobs if their client leaves, and a script among them also after `UNKNOWN`. None of these is proved impossible, and none of the designs was built.

| final pop | design, and what stands in its way |
| --- | --- |
| Across slots | Make the Decide the provisional entry. The other slots' sweeps, convoys and backups must then all wait for its verdict |
| One that publishes | Send the messages at the verdict. But that follows the reply, so the client's next `PUBLISH` could pass them |
| Behind 16 mixed pops | Without the bound each takes a commit, and a client with one deadline for its whole pipeline drops every reply. If they ran at once and were confirmed in order, two pipelines could each hold a key that the other needs |

**Tests.** `TestEachJobIsReceivedOrRemains`, `TestGatewayAsksForATakeInDoubtWhileItsClientCanWait`, `TestPopInDoubtIsAskedForBeyondTheTimeout`, `TestLongPopOutlastsOutages`, `TestPopThatComesInAnOutageRemovesNothing`, `driver/check_test.go`.

## Second reader

This page claims no limit, and rightly: the pops that stay final are listed as an open bug. [Q2](Q2.md#second-reader) has the verdict on the two proofs.
