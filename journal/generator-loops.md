# A generator that can play a world event

The event's 400,000 operations a second must come from 10 cores, and its peaks reach 730,000. That allows 25 µs an operation on average, and 14 in a peak. The generator took 50.

## Where the time went

A profile at 60,000 a second showed a third in the kernel's `write`, which on loopback also delivers the packet. That is the floor. Most of the rest was scheduling: a Go client starts one goroutine to write a lone request and another to read its reply, and grows their stacks.
Once replies were late, 3,000 clients' timers and the checker's look back over recent scores each added a tenth, which made them later still.

## Options

| option | verdict |
| --- | --- |
| A thin client written for the benchmark | Not built. It would need its own failover logic, and the figures would no longer be those of the shipped client |
| The shipped client on event loops, through `client.Loop`, as the gateway uses it | Chosen. Each lane runs on its loop, so a request and its reply never change threads |

Three alternating runs of c71300e and c027efd, on a quiet 32-core EPYC, with the generator on 10 cores:

| load | µs an operation, before | after |
| --- | --- | --- |
| The event at 100,000 a second | 49 to 51 | 37 to 40 |
| `ECHO` at 200,000 | 29 to 31 | 22 to 24 |
| `ECHO` at 400,000 | 19 to 20 | 15 to 16 |

On four cores at 60,000 a second it fell from 53 to 24, in one run each on a busy machine.
One guess was wrong: the old generator could send 400,000 echoes a second after all. Much of the cost at a low rate is sleeping and waking, and vanishes under load, so a figure taken at 100,000 does not extrapolate.

Runs of up to 50,000 a second keep the client's own goroutines. So the finale's figures, and the fault tests, still use the client as a game does.

## Two causes of lateness

With loops the generator's own lateness got worse: a p99 of 7 to 17 ms at 400,000 a second, against 3 to 4. Printing each lane's thread usage after every gap of 3 ms showed why.

- Two lanes took turns of 4 ms, each with one involuntary switch, for 30 ms and more. The kernel had put them on one core. Each lane now has cores of its own.
- A few lanes stopped together for 15 to 38 ms and came back on other threads, at the same point of every run. That fits a collection, whose mark workers take the processors of goroutines that never park. It is left, since a large board's ledger makes collections rare.

## What is left

A saturated lane takes 19 to 20 µs an operation, with 3,000 clients on three lanes. The kernel has 46% of that, and a fifth of its part wakes the node's socket thread.
Framing and walking replies had 12%, mostly in returning a `resp.Item` by value. `resp.ShortBulk` took a page of ten from 1.9-2.3 µs to 0.41-0.45, in three alternating pairs on a busy machine,
and the reply's share of the profile from 24% to 18%. One run each showed no change in the total. The rest is flat: a cache miss on each part of a client that has been idle for 10 ms.

The peaks reach 800,000 a second, so the kernel alone needs 7 of the 10 cores. The event is therefore measured with more cores for the generator, and fewer for the servers.
