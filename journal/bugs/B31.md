# B31: the gateway outwaited its client, which then popped twice

**Found by** a tester, against the fixes of [A41](A41.md) and [A42](A42.md). With both backups paused for 7 s, default go-redis got job 2 with no error, and job 1 was gone. An `INCR` in the same pipeline counted twice.
After a first fix it still did so if the primary was paused too, 3.7 s into the outage.

**Cause.** The gateway awaited a pop in doubt, and later one that a silent node had. go-redis hangs up after 5 s and sends it again, which gets a new ID, and both commit. That is [B5](B5.md).

**Fix.** Under an ID of its own, the gateway recalls a pop at its timeout like any other write, and with it the writes before it. A node that holds it refuses it, and one that can't commit it says `UNKNOWN`.
One that has committed it answers when it has run it. The gateway waits for that while the node answers a `PING` every 50 ms, and says `UNKNOWN` after 750 ms of silence. Time in which the gateway itself was short of CPU does not count.

With eight clients and both pauses, all eight had popped twice after 7 s. Now each has an error within 4.8 s.

**Why not wait.** The gateway can't tell a client that will wait from one that will resend. Waiting saves the job of the first, and silently costs the second a job. `UNKNOWN` costs either the same job, and says so.
A client's own request ID has neither problem, and is still awaited.

**Cost.** An overdue pop whose node is silent for 750 ms gets `UNKNOWN`, where the gateway waited for 2 s.

**What stays.** A pop that a working node takes over 5 s to run is delivered, if its client waits. One that resends sooner pops twice, as it does with a slow command in Valkey.

**Tests.** `TestGatewayTellsOfAPopInDoubtBeforeItsClientSendsItAgain`, `TestGatewayAwaitsAnOverduePopOnlyWhileItsNodeIsHeard`, `TestCancelledPopThatHasCommittedIsAnswered`.
