# N47: a job was pushed behind data that a limit had stopped

**Found by** a tester, in 27 trials of 27, through all four adapters and the Go client, with a field or value that was too long. A bare connection refuses the push.

**Cause.** The server's rule, that a handover waits for the writes of lower stages and fails behind one that is stopped, held only within one round of a plain connection.

| client | what let the push run |
| --- | --- |
| Adapters | They took a refusal for length for an ordinary answer, and retried the `TRYAGAIN` behind it. So they did behind a request over the protocol's limit, and a block that was aborted for its size |
| Adapters | After `OOM` they stopped only messages in their later rounds, as behind a `PING` |
| Adapters | A write whose refusal was lost was withdrawn, but the push behind it was sent again |
| The Go client | It went on after a command that was too large to send. And it neither waited for the write nor noted its `OOM`, except within a gateway |

**Fix.** All five apply the server's stages.
An adapter gives each request its stage, and its sweep fails what awaits a failed one: in that partition, or at a gateway in all. Withdrawals have a round of their own.
In the Go client's `Pipeline` and `Stream`, a handover waits within its partition (`driver/handovers.go`), since a limit can stop a write as late as when it is applied.
A script that is too long now counts too, also at the server.

| considered | why not |
| --- | --- |
| A new text for the refusal, since an `APPEND` that ran gives the same | Older servers keep the old one. Both are final answers, and both leave data unwritten. So an adapter stops later rounds behind either, while the server and the Go client let a push pass the `APPEND` |
| Stopping every later write, with no stages | A Node client queues the calls of strangers, and one full board would fail their `ZADD`s |
| Listing the stages in `COMMAND` | Older servers don't. The Node and Python adapters have lists of names instead, and a test checks the handovers among them against the server's table |
| Only noting the failure in the Go client, with no wait | The push is in the log by then |

**Cost.** A Go pipeline that alternates data and pushes takes a commit for each job of a partition, as a bare connection does. These are 1,000 pairs of `SET` and `RPUSH`, in ms, in three alternating runs with 16 partitions, at a load near 200:

| pipeline | before | after |
| --- | --- | --- |
| Alternating, under one hash tag. Bare redis-py took 3,700, 3,080 and 3,230 | 66, 33, 39 | 4,367, 3,493, 4,100 |
| Alternating, with a tag for each pair | 33, 32, 31 | 408, 395, 443 |
| All the data first | 32, 24, 28 | 40, 32, 27 |

`tallow bench load` now puts its data first. It took 2.4, 2.1 and 2.4 s, against 2.0, 2.1 and 1.8.
After a lost refusal the push ends in an `UnknownError`, although it has not run.

**Tests.** `TestNoJobLacksTheDataThatALimitHasStopped`, with all five clients, and `driver/handovers_test.go`.
