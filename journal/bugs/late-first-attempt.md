# A stream's write runs out of turn by its delayed first attempt

**Open.** **Found by** `testing/clientsim`, once in about 40,000 seeds, and within about 1,000 when the faults below are made common. It has been seen only against that model of the nodes.

**How it shows.** Two writes of one stream to one partition both succeed, but the second has taken effect first. That takes four things at once:

1. The first attempt at both is delayed, in the network or at a frozen node.
2. The driver sends both again. A limit stops the first as its entry is applied, and the second runs.
3. That refusal is lost with its connection.
4. The delayed attempt then arrives, and finds room. The next resend fetches both stored replies.

**Cause.** A partition holds an `OOM` in its log only against attempts that are announced as resends, since a caller's own retry must be able to run. The delayed attempt was sent as a first one.

By reading, the adapters share it, and for them an `OOM` before the log will do. [`IFWATCHED`](N2.md) guards only their retries.

| cure, judged by reasoning | why it was not built |
| --- | --- |
| Resend the writes in doubt one at a time | Exact, but a deep pipeline would take a commit for each write after every failover |
| Hold an `OOM` of a resend against all attempts | Exact, but a refusal would then be remembered under a caller's ID |
| Have each first attempt name its connection, and let a resend bar that connection in the partition | Exact and cheap. It changes what is logged |

**Test.** None that fails every time. The simulator's check of order passes over this one history (`revived`).
