# B31: the gateway outwaited its client, which then popped twice

**Found by** a tester, against the fixes of [A41](A41.md) and [A42](A42.md). With both backups paused for 7 s, default go-redis got job 2 with no error, and job 1 was gone. An `INCR` in the same pipeline counted twice.

**Cause.** The gateway awaited a pop in doubt for 5 minutes. go-redis hangs up after 5 s and sends it again, which gets a new ID, and both commit. That is [B5](B5.md).

**Fix.** Under an ID of its own, the gateway outlasts its timeout only for an attempt that began in time and that a node still has, or for a reply that has begun. Otherwise it says `UNKNOWN`.

**Why not both.** The gateway can't tell a client that will wait from one that will resend. Waiting saves the job of the first, and silently costs the second a job. `UNKNOWN` costs either the same job, and says so.
A client's own request ID has neither problem, and is still awaited.

**Still open.** A pop that a node has is still awaited. A tester paused the primary 3.7 s into the outage, and go-redis popped twice. So it would with a pop that runs for over 5 s.
Giving up on a node that is silent for 750 ms would bring [A41](A41.md) back on a busy machine. `TestOpenBugGatewayOutwaitsItsClientForAPopThatANodeHas` shows the wait.

**Test.** `TestGatewayTellsOfAPopInDoubtBeforeItsClientSendsItAgain`.
