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

**Still open** (`TestOpenBugFinalTakeLosesItsJobAfterAHangUp`). The takes that [stay final](../provisional-pops.md#what-is-still-final-at-once) lose their jobs after a hang-up or `UNKNOWN`.
`LMPOP` across slots could pop one key provisionally, and check under that lock that the earlier keys are empty. A lock could also take in the keys that a script was seen to use. Neither was built.
Nor was a way for other writes to stack on a pop, without which a deep pipeline that mixes them takes a commit for each pop. None of these is proved impossible.

**Tests.** `TestEachJobIsReceivedOrRemains`, `TestGatewayAsksForATakeInDoubtWhileItsClientCanWait`, `TestPopInDoubtIsAskedForBeyondTheTimeout`, `TestLongPopOutlastsOutages`, `TestPopThatComesInAnOutageRemovesNothing`, `driver/check_test.go`.

## Second reader

This page claims no limit, and rightly: the pops that stay final are listed as an open bug. [Q2](Q2.md#second-reader) has the verdict on the two proofs.
