# One ID, one verdict and one order for an adapter's call

**Problem.** Over twenty bugs, from [N1](bugs/N1.md) on, had one root. The [adapters](adapters.md) kept an ID, a doubt and an order for each attempt, and blocking, keyless, split and fallback commands each took a path that dropped one of them.

**Decision.** Every command of a call is a request in one list. Each language has the same small parts: a verdict on an error, a judge of a round, a sweep behind failures, IDs, waits and look-ups.
`TestRules` plays one table of scenes with the Go client and every adapter, in cluster mode and through the gateway.

## IDs

| option | verdict |
| --- | --- |
| An ID for each command, as before | A call with one error can name only one of them |
| One ID for all commands | Serves a split command, since an ID belongs to a key. Two writes to one key collide |
| Number the commands under any caller's ID | A program that retries some of its commands would shift the numbers, and count twice |
| `stem.0`, `stem.1` and so on, with `stem.*` in the call's error | Chosen. Only that form is numbered again |

A **fence** is `ONCE id EXISTS key`. If it succeeds, the write has not run and never will. `IDREUSED` means that it has, and sending it again fetches the reply. A caller's own ID is never fenced, since that would use it up.

## What a failure stops

| the request was given up for | it stops |
| --- | --- |
| A fault, or in doubt | Its partitions, and its call's keyless commands. Through the gateway, all of its call, because a push there waits for writes to any partition |
| Its size, and it would have returned data | Its partitions, and its call's keyless commands |
| Its size, and it only adds data. Or the length of an argument | Messages |
| A mistake, a permission or a missing script | Nothing, as with the bare library |

Each of the first three also stops the pushes and scripts that would wait for it on a bare connection: see [N47](bugs/N47.md).

Stopping the whole call would be simpler. But a Node client, like an `AutoPipeliner`, queues the calls of strangers, and one dead partition would fail them all. So a gateway's `INFO` now gives the number of partitions.

## Waits

| option | verdict |
| --- | --- |
| Rounds of a few seconds | They would notice silence by themselves. But every round stores a null and loses the waiter's place in line |
| One endless attempt, with a `PING` beside it | Keeps the place. But a connection that is lost after the ID has expired leaves a doubt that nothing can end |
| Rounds of a quarter of the retention, with that `PING` | Chosen |

A round changes the command's timeout, which is part of what its ID stands for. So the ID ends with the round's length, and a repeat under it sends the same bytes.
The `PING` has a connection of its own, since waits can fill a pool.

**Wrong guesses.** It seemed enough to restart a wait's 30 s whenever a `PING` succeeded. With rounds of 5 s or less none is sent, and a Node waiter gave up at its second fault. The end of a round now counts too.
It also seemed enough to cancel an asyncio wait's watcher. But redis-py sends under `asyncio.wait_for`, which can swallow that. A watcher that survived took its wait for overdue, and cut the reused connection every second. It now checks for itself whether it has been cancelled.
The first scene for split commands used `{x}a` and `x`, which share a slot, and so showed nothing.

## Cost

The client's CPU time in µs for each `INCR` of one key, in cluster mode, with every reply checked. These are three alternating runs against one cluster of c65b260, on a machine with a load average near 100, so they show only the rough size.

| library | one at a time, before | after | in pipelines of 1,000, before | after |
| --- | --- | --- | --- | --- |
| go-redis | 231, 256, 212 | 182, 204, 276 | 4.1, 4.4, 4.6 | 5.8, 5.0, 5.0 |
| ioredis | 762, 854, 1,036 | 1,069, 1,035, 802 | 33, 36, 35 | 37, 44, 40 |
| redis-py | 515, 597, 427 | 554, 501, 412 | 19, 19, 19 | 21, 19, 19 |
