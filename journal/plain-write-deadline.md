# One deadline for a pipeline with a plain write

This deadline is now rule 1 of [the contract](contract.md), and lives in `front/pipeline`. A queue that moves counts as progress, which removes most of the costs below.

**Problem.** A write without a request ID was held for 4 s, which was chosen for the 5 s of go-redis 9.22. Earlier versions wait 3 s and Jedis 2 s. With both backups paused for 5 s, one `ZINCRBY` of 25 gave a score of 50.
[B33](bugs/B33.md), [B35](bugs/B35.md) and [B36](bugs/B36.md) had each added a rule for a client that names itself go-redis, so one that gave no name had none of them.

| option | why not |
| --- | --- |
| Lower the 4 s for everything | Reads and writes under `ONCE` are safe to resend, and would lose the time that hides a slow failover |
| A shorter time on each plain write | The client's timer runs for its pipeline. A read behind an `INCR` that has run repeats the `INCR` just as well, and it may have been submitted before the write was read |
| A limit on the age of a pipeline | It refuses bulk loads with no fault |
| Expire all calls of a connection that stands still | A pipeline of commands that each run for 2 s loses all but the first, and gains nothing: their replies wait for the first anyway |
| Use `TALLOW CANCEL` from the gateway | It stops a running read, and leaves a logged write its 4 s |

**Chosen** (`conn/deadline.go`). The connection watches the one reply that its client needs next, and sets an expiry on that call. The core, or the gateway's client, then gives what it knows.
Only a timeout spreads to the rest of the pipeline. This replaced `Spent`, `Delayed` and the connection's stoppable clock, which predicted each request's share of the time.
A blocking command will be exempt by one more case in `expiryOfNextReply`.

Time to the last reply, with the fault lasting 6 s, on a machine with a load of 150 to 400:

| pipeline | both backups paused, at a node | the same, at the gateway | all nodes paused, at the gateway |
| --- | --- | --- | --- |
| `INCR`, a block, or `GET` and `INCR` | 1.52 s | 1.54 s | 1.74 s |
| 6,000 `INCR`s over 64 partitions | 1.66 s | 2.26 s | 1.99 s |
| A lone `GET`, or `INCR` under `ONCE` | 4.03 s | 4.03 s | 4.03 and 4.50 s |

**Wrong guesses.**

- Expiring only the first request of a gateway's stream was not enough. A pop behind it is awaited for minutes, and kept it waiting. A failure now expires the whole stream.
- A pop was awaited while any backup counted as working. On that machine a paused one counted for 2.2 s, so the rule is now that one has been heard within a second.
- `UNKNOWN` after 1.5 s seemed right for a pop too. A tester paused one primary beside 16 workers: 5 to 12 jobs were lost each time, committed ones among them, where the last release lost none. With both backups paused for 2.5 s, 14 were lost through the gateway and 16 at a node.
  `UNKNOWN` loses the job for every client, and waiting only for one that hangs up. So a pop that may be in the log keeps its 4 s. At a node the exception is an uncommitted one beside a plain update, which a resend would count twice. The gateway needs none: its check keeps out of the log all that comes during the outage.
- The gateway expired a stream's writes at their node one by one, so those behind the first `UNKNOWN` could still commit and be answered. It now leaves them in doubt with it.
- One round for a deep pipeline looked safest. But then one stuck partition has nearly everything on a busy shared connection refused ([B36](bugs/B36.md)). The second round stays, at 0.25 s.

**Cost.** An outage of 1.5 to 4 s, a cold board that takes that long to load, or a queue of slow commands now gives plain writes errors.
A pop that a node has logged beside a plain update gets `UNKNOWN` in such an outage, and loses its job ([A42](bugs/A42.md)).

**Overload can now leave writes in doubt.** One black-box test sends plain `ZINCRBY`s, 200 deep from 50 clients, to 8,000 boards that don't fit in memory, and allows no `UNKNOWN`. Release 0.2 passes it, and this rule does not.
The machine's load was 70 to 300, and each row but the first is one run.

| build and writes | `UNKNOWN` | of which a first refusal, rewritten |
| --- | --- | --- |
| This rule, four runs of about 80,000 replies | 36 to 385 | 7 to 41, in the three that kept the texts |
| Release 0.2 | 0 | |
| This rule, under `ONCE` | 0 | |
| A logged write gets 500 ms to commit while a backup is heard, in place of 100 | 26 | 26 |
| 400 ms | 4 | 4 |

The others had been logged shortly before they expired. With 500 ms, a write that is logged late would be answered at 2 s, when Jedis resends. So it gets 350.
The test still fails for the rewritten refusals, which are the price of treating a client without a name as go-redis. Two other replies were weighed:

- `ERR` is true, and no client resends after it. But callers take it for a fault in their command, where this one only needs sending again.
- A bare `TRYAGAIN`, with no text, escapes go-redis's test for a prefix that ends in a space. That rests on an accident, and would fail silently.

A second such test, of 3,000 deep pipelines at one gateway, gave 545 `UNKNOWN` in one run of three.

The CPU time of a `ZINCRBY` under `ONCE` in `BenchmarkNetwork` was 18.7 to 19.1 µs, against 18.2 to 19.3 before, in three alternating runs on that machine.

**What still outlasts a client.** A running command, and a pipeline that keeps moving, as on any Redis server. And a pop that may be in the log, for up to 4 s. A client that resends before then loses the job with no error.

**Tests.** `conn/deadline_test.go`, `server/deadline_test.go`, `replica/expiry_test.go`, `gateway/timeout_test.go`, `driver/check_test.go`.
