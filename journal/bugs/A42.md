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

**Still open** (`TestOpenBugGatewayLosesAPopThatAnOutageOutlasts`). A pop that is on its way when the outage begins gets `UNKNOWN`, and what it removes is lost.

**Why no server can close that.** Let a pop commit, and let its reply be cut off until its client's own timeout has passed. Other clients have meanwhile seen the list without the job.
Putting the job back, or giving it to the next pop, would show them a job that nobody pushed, which is not linearizable. Only a repeat of that very pop may have it, and without an ID a repeat looks like any other pop.
A further round of asking only moves the moment, since some last message must make the pop take effect. Valkey loses the job too, without an error: paused for 7 s, it gave a client that resent after 5 s the second job, and the first was gone.

**Rejected.**

- Fencing the ID at the timeout. A fence needs the partition, and when that works a resend gets the reply itself.
- Having a primary void an entry that has not committed. It would cover paused backups, but not a cut link or a paused primary. And replicas could no longer apply an entry without knowing the ones behind it.

An [adapter](../adapters.md) gives the pop an ID, and so delivers it.

**Tests.** `TestPopInDoubtIsAskedForBeyondTheTimeout`, `TestLongPopOutlastsOutages`, `TestPopThatComesInAnOutageRemovesNothing`, `client/check_test.go`.
