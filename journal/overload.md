# Overload

## The problem

Nothing pushed back. I gave the benchmark stock game servers, which hang up after a silence and send a request four times with no backoff, and offered the finale 210,000 a second for 10 s.
Answers within a second fell from 109,000 a second to none. Twelve seconds after the surge, at 30,000 offered, score p99 was still 12 s, and 595,000 writes ended in doubt.

Figures marked *noisy* are single runs on five cores of a machine with a load average of 30 to 130. The others are in [overload-runs.md](overload-runs.md#measured).

## Refusing, or holding back the socket

A bulk job wants to be held back: `redis-cli --pipe` counts an error and goes on, so a refusal loses its data. A game server wants to be refused: its requests fall due whatever the store does.

| a stock client | held back (f32eae4) | refused (chosen) |
| --- | --- | --- |
| Closed loop or bulk | Slower, no errors | The same, unless it is one of a crowd |
| Open loop | Its backlog grows in its socket, where the node can't see its age. Offered five times what is served, an answer is a second late after 1.25 s, and 30 s of surge leave minutes of backlog | Some calls fail within a second and changed nothing. The rest are prompt, and the backlog ends with the surge |
| With a timeout | Hangs up, so its writes are in doubt, and resends into the same queue | Seldom in doubt |
| Cost to the node | None | Up to four parsed attempts for each request that is lost |

Both builds were offered the finale at 150,000 a second for 7 s, from 1,000 stock clients, on three nodes that shared four cores (*noisy*). Both ledgers were exact.

| | held back | refused |
| --- | --- | --- |
| Answers a second within 1 s | 45,000, falling to 704 in the last second | 98,000, and 78,000 in the worst second |
| Score p99 in the last second | 3.5 s | 0.8 s |
| Score p99 two seconds after the surge | 4.4 s, and rising | 6 ms |
| Calls that failed | None | 326,000 |

No held client ever timed out, since a trickle of late replies is not silence. So the third row of the first table needs a client with a deadline for each call, which I did not run.

Tallow does both. A few senders are held back, and a crowd is refused.

## Telling the two apart

I rejected a plain limit on waiting, as in CoDel, on paper. It refuses after every failover, and refuses 64 closed-loop clients with commands of 5 ms, which the node can carry for good.
Only an open loop makes a queue keep growing, so growth is the sign. A crowd that doesn't drain is a second one, since the memory budget can stop the growth. Four versions failed:

| version | what happened (*noisy*) |
| --- | --- |
| A period ends when the oldest request has left | With turns among 3,000 connections that took a whole round. The first errors came 5 s into a 7 s surge |
| Nine senders are enough | Thirty replaying clients that were starting up looked like growth, and a bystander got three errors |
| Judge each partition alone | The game spreads over 4,096 queues, and none showed a trend. It collapsed |
| The queue must grow in four periods running | The board is served in lumps on a busy core, and waited 3 s unrefused. It must now keep setting records |

## Refusing cheaply

At first the core refused at its tick, and 17,000 answers a second were prompt (*noisy*, 210,000 offered). An overloaded partition now raises a flag, and the event loop refuses as it parses.
A stock client resends at once, so a connection that keeps being refused rests, and its exchanges are batched. With both, and the first fix above, 77,000 were prompt at 140,000 offered (*noisy*). I have no figure for either alone.

I expected nodes to shed for the gateway. They never did: the gateway was the bottleneck, and collapsed to 25,000. Bounding its requests under way gave 47,000, but waits still grew to 4 s,
because the queue had moved into its sockets. It now times that wait with a descriptor that is always readable, which the kernel queues behind the ready sockets. Waits then stayed under 1.8 s (all *noisy*).

With 3,000 pipelines of 1,000, a gateway that charged 4 KiB a request passed at first. After later changes to it, it grew past 2 GiB, and with its heap bounded it answered 860,000 writes with `UNKNOWN`.
I did not find which change did that. At 16 KiB, so a quarter as many under way, it had none and peaked at 725 MiB.

The Go client collapsed by itself. With a timeout of 1 s, 3,000 clients in a starved process took their own delay for silence, and spent 41% of the CPU on dialling.
Its retry budget also failed 137,000 requests after a full restart, when the backlog looked like an overload. So it is lifted for 15 s after an outage.

## The rest

| problem | change | before | after |
| --- | --- | --- | --- |
| 300 `OOM`s in a pipeline through the gateway | The lane restarts at once, one request at a time | 10 s, in the report of the fault | 0.1 s |
| 700,000 IDs of one date | A large slice in use is not evicted | 36,000 falling to 2,000 a second | Slowest tenth 2.5 times the fastest |
| Twenty whole boards through the gateway | Pieces are fetched by ordinary commands, so framing is unchanged | 4 served, others wait 4 s | 20 served, 0.1 s |
| 5,000 `GETEX` of 100 KiB | The client drops a delivered reply | 491 MiB of disk | 15 MiB |
| 100 slow readers of 50 pages | Two streams a connection | 20,000 updates in 31.7 s | 2.3 s, as without readers |
| Slow readers of eight boards, in 256 MiB | Viewed boards count | Stopped at 515 MiB | 249 MiB |
| 6,000 pipelined reads of 1 MiB | Replies are charged on the core | 1,155 served, 1,728 MiB | All, 718 MiB |

A primary paces itself by its fastest backup, since pacing by the slowest would let one restarted backup stall the finale.

## When the sockets are the queue

All of the above watches queues in the core. At five times the finale's rate, stock clients make a million attempts a second, and only 35,000 answers were prompt. I had taken that for too few event loops.
It was a queue that nothing watched. On three cores, offered 250,000 a second (*noisy*), the wait in the sockets passed the clients' second of patience. They hung up and came back, 20,000 connections were open at once,
and the node ran the dead ones' requests: 1,700 answers a second were prompt, and 1.7 million writes ended in doubt. The runs that "hung without output" were probably settling such writes.

The arithmetic decides the design. A stock client tries four times, so five times the rate is 17 times in attempts. In a profile, a refusal cost 0.5 µs, parsing included, and the system calls of the exchanges cost more than all the refusals.
So refusing before parsing, which I had planned, could save a tenth of the node's CPU at most, and would refuse other partitions too. I did not build it. What must be bounded is the number of exchanges.

| change | why | what it did (*noisy*) |
| --- | --- | --- |
| Refused connections leave the poller, and are visited every 125 ms at an even pace. A run of refusals is one call. A late loop refuses whole reads | The old rest cost a timer and two changes to the poller each time, and went back to the poller after each | 150,000 offered on three cores: 44,000 prompt, and no storm. I did not run the old build at that rate, nor these three apart |
| Refusals for lateness level off at 85%, and reach 98% only at 750 ms | At first they reached 100% at 250 ms. But a loop that is late for lack of a processor gains nothing by serving nobody | Before it, the worst second had 8,000 |
| The Go client's connections rest too, in a crowd | Its backoff saves the retries, but each first attempt is still an exchange | 18,800 to 32,700 prompt |
| The gateway keeps its bound while a crowd rests, and that is 75 ms of work instead of 150 | The loop's own refusals let the gauge lapse, and a second's worth piled up again | 15,400 on shared cores before, 48,600 on two of its own after |
| A client reviews its lanes when one needs it, not every 25 ms | 3,000 of them in one generator spent 43% of its CPU there, and it fell 7 s behind | Not measured by itself |

The gateway's 16 KiB is now charged only while a call is under way.

## The bystander

With the crowd resting, another partition's client was served in about 10 ms, but its p99 was still 107 to 379 ms on a quiet machine. A log of slow turns put that in the first second, before anything is refused.

| cause | change | the bystander's longest waits in that second (*noisy*) |
| --- | --- | --- |
| | | 467 ms |
| It stood behind 1,400 ready sockets | Once sockets wait 10 ms, those of the hot slot are visited after the others, with no pause | 227 ms |
| The core then refused 120,000 requests in one turn | 512 in a step | 73 ms |

I rejected resting the crowd that early on paper: a pause of 50 ms at a rate that the node can carry would then cost hundreds of clients 125 ms each.

## Telling clients of a failover

With the board's primary paused, each of 3,000 clients waited 100 ms for it once, and the next matches came so slowly that p99 stayed there for three or four seconds. A push from the old primary would cost nothing
in calm times, but a paused node can't send it. So a client in use keeps a question open at another node. Planned moves are not announced, since their redirects are prompt.

| 15,000 a second (*noisy*) | longest gap | operations of 50 ms or more | p99 in the next second |
| --- | ---: | ---: | ---: |
| No watch | 150, 154 ms | 10,100, 10,400 | 103, 106 ms |
| Watch a backup, answer within 20 ms (in eb6e32c) | 324 ms | 7,900 | 5 ms |
| Watch a node without the partition, answer within 50 to 300 ms | 161, 166 ms | 3,900, 4,600 | 7, 8 ms |

The first version answered every watcher at each step of the failover, from the very nodes that were taking over.

Primaries had changed in two overloads. They have not since the balancer waits for load that lasts (91f30dd).

## Not solved

The game through a gateway that shares two cores with its nodes kept only 12 to 50% at five times its rate. A trace showed the gateway refusing 98% with nothing under way, and still 900 ms behind:
half a million attempts a second were all that it could read. So parsing does matter there, and it now refuses the commands behind a refused one by their names alone (dbd5887). I have no figure for that.

On a starved machine, 3,000 deep pipelines refilled the gateway's buffers each time its gauge lapsed, and 572,000 writes timed out in doubt. For 30 s after an overload it now admits a second's work at most, and the same test had none.
