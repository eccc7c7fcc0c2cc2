# A job that is popped before it exists

**The problem.** The gateway stands for one plain server, but kept order only within a partition. With `HSET job:7` and `LPUSH queue 7` in one pipeline,
a worker could pop the ID and find no hash. No fault was needed. The fix should cost a pipeline one more commit in all, and score updates nothing.

## Options

These were compared by counting commits, and only the last was built.

| option | verdict |
| --- | --- |
| Every write waits for the one before | A commit for each command |
| A push stops the connection until all is answered | The next `HSET` waits too: two commits for each job |
| A push waits at its partition's gate for every earlier write | Right for one queue. But a fan-out to 1,000 inboxes takes 1,000 commits, and so do `ZADD`s to many boards |
| The same, but pushes, `ZADD` and `SADD` never wait for each other | `SADD job:7:tags` is data, and the push after it could pass it |
| Stages: data, then `ZADD` and `SADD`, then pushes, each waiting only for lower ones | Chosen. The waits can't chain, since stages only rise |

Strict order among N pushes to different partitions takes N commits, short of a transaction across them. So that order stays open, and the manual says so.

## Details that took thought

- **Order within a partition can still make a chain.** In `LPUSH a`, `LTRIM a`, `LPUSH b`, `LTRIM b`, each trim waits behind its push, and the next push would wait for the trim. So a write that waits behind another to its key takes that one's stage.
  Doing so for the whole partition or slot would be faster, but then a job whose hash shares a partition with one queue could be pushed to another too early. That chain is kept: it costs a commit for each such collision.
- **A block with data and a push** is a stage below a bare push, which therefore waits for it. As plain data, such blocks would wait for each other, and callers that share a connection would get one block for each commit.
- **`OOM` is a write's final answer,** and what follows it runs. A push must not. The connection refuses one that waits, and the driver one that is already queued behind it in the same partition.
  Such an `OOM` now also waits for the client to pause, like other refusals, so that a push in the next packet still counts as behind it.
- **A refusal that only follows another passes on its cause,** not its own number. Otherwise a refused push would refuse the next hash, and that the next push, for as long as the client kept sending.

## Numbers

Three producers pipelined up to 300 jobs at a time to three queues, with blocks, `ONCE` and `SADD`, while nodes were stopped and killed. Release 0.2.0 showed 220 of 73,880 jobs too early, and this design none of 38,949.
That is half the jobs in the same 14 s: with three queues in 64 partitions, one hash in 21 shares a queue's partition and may cost a commit. The two runs also differed in their refusals.

Pipelined `ZINCRBY` took the gateway 5.0 to 6.0 µs of CPU with the stages and 5.9 to 6.1 without, and `ZADD` to 1,000 boards 8.0 to 9.2 and 8.5 to 8.9, in three alternate runs at a load of 170.

**Tests.** `TestWorkIsHandedOverAfterTheWritesAheadOfIt` lists each pipeline's commits, and `TestManyJobsTakeOneMoreCommit` counts two for 500 jobs.
`TestJobIsNotPushedBehindAWriteThatTimedOut` runs on real processes, and `TestGatewayPushesNoJobBehindAWriteThatFoundNoRoom` covers one partition.
