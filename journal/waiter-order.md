# The order of blocked clients

**Problem.** The primary guessed whom a write would feed, and logged those waiters behind it. Nothing stopped the next command if the guess was
missing or wrong. Each scene that a tester found got a rule of its own ([M12](bugs/M12.md), [M36](bugs/M36.md), [M37](bugs/M37.md)), and 13 of 1,328 random scenes still
served other waiters than Valkey. After a failover, all waiters were held for 600 ms, and a node kept notes of streams' ends for 5 s ([N34](bugs/N34.md)).

## The rule

After each write, and before anything else touches their keys, the keys that have got something are taken in turn, and each serves its waiters in order.
A key that a waiter fills joins the end. That is Valkey's loop (`serve/waking.go`).

Commands run only after they commit, so the primary runs the loop on a forecast of each awaited key at the end of the log (`serve/forecast.go`).
The forecast follows plain pushes and pops. After any other write that may feed a waiter it is unknown: the loop pauses until that entry has been
applied, and requests for the same keys, or for keys that a waiter names beside them, are held. So what the forecast can't follow costs a commit, and no longer a waiter's place.
It is compared with the data whenever a key is idle. No entry has changed, so the rule holds at every feature level.

| option | verdict |
| --- | --- |
| Log the waits, and let every replica run the loop as it applies | Not built. It is exact without a forecast, but a served pop without a request ID locks its keys, and the entries behind it would stop the log. Every timeout would be logged too |
| No forecast: always pause until the push is applied | Not built. A queue with idle workers would take one push in each commit |
| Log a guard with each script, which puts it off if a waiter is owed something | Not built. It would lift the cost below, but needs a new entry, and its connection's later commands must be put off with it |
| Forecast plain pushes, and pause otherwise | Chosen |

**One push may go ahead.** A provisional pop locks its list until its verdict, so in strict order each push would wait for that.
A push to the other end of the list changes nothing for a woken waiter, and is logged first. Only its reply differs: it counts the element.

**A wrong guess.** The old rule let the longest waiter choose first among all the keys of a block, and its test took that for Valkey's order. It is not. If `BLPOP b` and then `BLPOP b a` wait,
and a block pushes to `a` and then `b`, Valkey wakes the second for `a`, and that pops `b`. Tallow now does the same.

**Not copied.** Valkey retries every member of a group when a stream grows, and sends those that find nothing to the back of all their lines. A member that
reads two streams can then pass a longer waiter, or be passed. Tallow keeps their order.

## Evidence

`TestBlockedClientsAreServedAsByValkey` plays seeded scenes on Valkey 9.1, at a node and at the gateway, and compares every reply and the keys afterwards.
A scene has 2 to 7 waiters, with and without request IDs, and a pipeline of pushes, pops, moves, blocks, scripts, renames and wrong types.

4,800 scenes agree. Earlier runs found three mistakes in the new code: a read that was logged past the lock check, a read that passed a waiter, and keys ordered by their first change and not their creation.

Jobs taken in a second through a gateway, on a very busy machine where a commit took about 2.5 ms. The two versions ran alternately, three times each.

| producers, and workers on one key | before | after |
| --- | --- | --- |
| 32 `RPUSH`, 32 `BLPOP`, all with request IDs | 3,800, 3,800, 4,900 | 4,200, 4,800, 4,100 |
| The same without IDs | 1,800, 1,800, 2,200 | 1,900, 2,000, 1,800 |
| 16 `RPUSH`, 200 `BLPOP` | 720, 790, 560 | 1,300, 1,200, 1,500 |
| 32 `RPUSH`, 64 `BLMOVE` | 5,300, 6,100, 5,400 | 6,300, 4,900, 5,600 |
| 16 `LPUSH`, 32 `BRPOP` across slots | 1,500, 1,300, 1,300 | 1,400, 1,400, 1,400 |
| 32 `XADD`, 32 `XREADGROUP` (replies) | 2,800, 2,900, 2,700 | 2,300, 2,200, 2,100 |
| 16 `ZADD`, 64 `BZPOPMIN` without IDs | 1,200, 1,300, 1,400 | **340, 330, 320** |
| 32 scripts that push, 32 `BLPOP` | 3,300, 2,500, 3,200 | **400, 460, 370** |
| BullMQ, 32 producers and 4 workers in one process, which was the limit | 930, 980, 910 | 1,050, 870, 980 |

**The strict rule was too dear,** as the two bold rows show. While a worker was idle, its key took one script, or one `ZADD` for a provisional pop, in each commit.
A tester then had 200 connections pipeline 10 scripts each beside one idle worker, and over half were refused. Both rows were measured before these two changes:

- Scripts of different pipelines share a commit. **This gives up exactness:** one can pop what another has just pushed for a waiter. The tester's 2,000 now take 0.5 s, against 0.26 with no worker, and none is refused.
  One pipeline keeps the exact order, so 10 of 500 scripts take 1.9 s, against 0.2.
- `ZADD`s of different pipelines go ahead of the waiters that they have woken. None has been answered, so the outcome is Valkey's for another order of arrival.

**Both changes have been taken back,** since each [gave wrong answers](bugs/script-or-zadd-passes-a-waiter.md).

The code has also grown, from 1,020 lines to 1,400.

## Two limits

**A waiter that has not reached the new primary can be passed.** Let waiter A, the longer, and waiter B be at different gateways, and let one job be pushed after a failover.
In one run A's gateway has died. In another it is alive, and its packets are delayed for a time T. Until T the primary and B's gateway receive the same messages in both runs,
even if waits were replicated. In the first, B must get the job at some time t, or the death of one gateway stops the queue for ever. With T above t, B gets it in the second run too.
So any rule that serves B at all passes A in some run, and a timer only chooses which. The old one chose 600 ms, and made every job wait that long after each failover or move.

The timer is gone. A waiter takes its place, by the time at which it began, as soon as it reaches the primary. The waiters of one gateway or Go client return in order on one link
(`driver/blocking_line.go`). The proof does not cover those, or a pop through the waiter's own gateway, which [now waits for it](bugs/M12.md).

The timer had hidden four races in that line. Without it, a checker saw 5 swaps in 7,000 scenes under faults, and then 2 in 6,600. After these fixes it saw none in 10,900, on three and five copies.

| race | fix |
| --- | --- |
| A node refused one round and held the next | A refused round recalls those behind it |
| A stopping gateway let its waiters go without their turn | They still wait for it |
| A waiter in doubt ended with an ordinary pop | It ends with a fence, which takes nothing |
| All were refused at once, and a later one saw the round ahead of it as still under way | A round counts as answered when the link reads its reply |

Only the last was traced, in both swaps that had logs. The others were found by reading.

**`$` is only as exact as time is known.** A reader's gateway is cut off, and takes `XREAD $` at time t. In one run another client's `XADD` is answered just before t, and the
reader must not get that entry. In another the `XADD` is sent just after t, and it must. Shift the gateway's clock and its packets' delays by the difference, and every process sees
the same in both runs. So no rule is right in both, unless clocks or delays are known more exactly than the gap between the two.

What can be known is used. The gateway looks up the stream's end, and then sends the read once with its age. The primary resolves `$` to the stream's end that long ago
(`stream/history.go`). A generated ID is its own date, so this needs no state, and holds through any number of failovers, moves and restarts.
The age leaves out that one request's time on its way, so the error is on the side on which a plain server also errs.
Entries with IDs of the client's choice carry no date. Every replica notes the latest 65,536 of those in memory as it applies them; a read from [beyond that](bugs/late-read-skips-an-entry.md) is refused.
