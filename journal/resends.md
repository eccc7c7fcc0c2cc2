# Recognising a resend, instead of outrunning it

**The mechanism is gone.** [The contract](contract.md) replaced it, since it refused and dropped the writes of clients that had resent nothing.

**Problem.** A stock client resends a plain write after its own timeout, so servers [gave up on one after 1.5 s](plain-write-deadline.md). That guess failed both ways.
A pipeline that kept moving outlasted its client and counted twice ([B35](bugs/B35.md)). And a failover, an overload, a slow sync or a value of 32 MiB gave errors to clients that would have waited ([V1](bugs/V1.md), [D31](bugs/D31.md)).

A client must hang up before it resends. So the hang-up says when to withdraw a write, and which pipeline to look out for.

| option | why not |
| --- | --- |
| Go back to 4 s | Jedis and older go-redis count twice |
| Hold only writes that are not in the log, and drop them at a hang-up | One that was on its way to the dead primary is the usual victim of a failover. And one that is logged just before the hang-up counts twice |
| Recognise resends in each process alone | Behind a load balancer the resend reaches another gateway. That trades an error for a double count |
| Run the resend under the first attempt's request IDs | It would get true replies. But an innocent twin would be told that it has run, and so lose an acknowledged write |
| Remember each write, and refuse it from that host | Every `INCR visits` of a busy host fails |
| Keep the record in the partition's log | The partition is out when it is needed, and every write would pay for its origin |
| Choose the timeout by `LIB-NAME` | It is optional, and says nothing of a client's settings |

**Chosen.** A connection hashes its pipeline. From the age of 0.5 s it posts a notice of 66 bytes, repeats that twice a second, and ends with whether the client has left. Gateways publish their notices through the hubs, which need no log, no primary and no disk.
The old deadline stays for whatever a resend could still harm, and `strongestExpiry` alone decides that:

| pipeline | deadline |
| --- | --- |
| At a gateway, with its notice published | None but the 4 s |
| At a gateway whose notice is late, as in an overload or just after two hubs have failed | Only if it sees an outage |
| At a gateway that does not hear the hubs, or beside nodes of 0.3 | As before |
| At a node | Only in an outage or once its partitions have changed, since a resend comes back to a primary that serves. Writes that are all still held stay, and are dropped at a hang-up |
| With a reply that has taken data | As before, since a client that hangs up drops that reply. For ioredis and node-redis, only [until it is sent](bugs/L62.md) |
| Right after 4 KiB of reads | Only in an outage. The two may be one, and the first has no write by which to know it |
| After one whose length is a multiple of 4 KiB | As before. The two may be one, answered between two of its client's buffers |

Nodes publish nothing: with 1,000 of them in an overload, each message would go to all.

A message is a bulletin (`pubsub/bulletins.go`): it goes to the topic `resends-1` of the kind `g`, which no command can name. It has 8 bytes that name its sender, 8 that number it, and then each `resends.Notice`. Hubs of 0.3 refuse the kind, so it needs no feature level.

**No notice must mean no slow pipeline.** So a pipeline's first plain write starts only once its process has every notice that was due a second earlier, from its own connections and from the hubs (`conn/agenda.go`).
Hubs keep bulletins for 10 s, and each gateway asks for new ones ten times a second. So it knows up to when it has them all, and each one's true age. If the three hubs are silent it asks through any other node, and if that can't reach them either, nobody can publish.

| option for a gateway that may lack notices | why not |
| --- | --- |
| Subscribe, as at first | Silence looks like no news, a delayed word like a fresh one, and a new gateway has missed the rest |
| Have every gateway acknowledge each notice | It needs a list of gateways, and a dead one brings the deadline back during the very failover |
| Refuse plain writes while the hubs are unheard | The loss of one partition would stop them everywhere |

**Races.**

- A resend can be read before its hang-up. So a twin of a pipeline that is still open waits until that ends, or until its client is seen 0.75 s after the twin came.
- A hang-up can be stuck behind input that is not being read. Such a connection does not vouch for its client until it has sent something, which would draw a reset.
- The last replies can cross the hang-up. A notice stays open for 250 ms more, or 3 s if a fault had delayed the replies, and a reset or unacknowledged output counts as leaving.
- A gateway can die, or lose its last message. Another gateway's notice that has been silent for 5 s counts as left.
- An innocent twin can use up the notice, and the true resend then runs. The sum is still right: two writes were meant, and two ran.

**Wrong guesses.** At first any notice counted as left after 2 s of silence, and a pipeline matched one that was its beginning. With 3,000 clients on a starved gateway, a few of them with equal pipelines, 5,000 innocent writes got `UNKNOWN`.

We took a resend to come from the same address, with the same bytes. Proxies ([L40](bugs/L40.md)) and ioredis ([L36](bugs/L36.md)) showed otherwise.

We expected the resend of a write that waited in a failover to run. Mostly it gets `UNKNOWN`, since the gateway has by then taken the write back from some backup without awaiting its word.

**Starvation.** 382 writes had counted twice at a load of 780. To trace that, one kind of process at a time was stopped for up to 3 s, again and again, through three failovers of 2.5 s. go-redis, redis-py and ioredis resent after 2, 3 and 5 s. These are the go-redis pipelines that ran twice in 45 s. The stops were random, and each figure is one run.

| stopped | c65b260 | d809b375 | now | cause |
| --- | --- | --- | --- | --- |
| The only gateway | 65 | 3 | 0, 0, 0 | The resend was judged before the first connection had posted its notice ([N44](bugs/N44.md)), or the first lay unread and ran later ([N42](bugs/N42.md)) |
| The nodes, and so the hubs | 21 | 2 | 0, 0, 0 | The second gateway did not know that it lacked notices, or that one was old |
| Each of two gateways | 64 | 13 | 14, 22, 10 | The first freezes before a notice is out |
| A proxy | 44 | 108 | 51, 71, 53 | It freezes with prompt replies. Fixed: it freezes with late ones, or half way through a resend |
| The clients | 13 | 29 | 36, 17, 32 | The same |

With the nodes stopped, one write of ioredis counted twice in the three runs. It was not traced.
In the last two runs each double count was compared with the stops. Of those that the script could date, all but six had a stop of their gateway within 0.7 s of the request, or of their proxy or client within 1.5 s, which lasted beyond 1.5 s. No deadline helps those. The six were pipelines of 1,501 writes, and those that we traced had met two stops.

**Why the rest can't be had.** Take two histories. In one, a client sends some bytes, hangs up, and resends them. In the other it does not resend, having read its replies or given up, and another caller sends the same bytes. A proxy hides addresses and unread replies, and names are optional. So the servers can get the same input at the same times in both, and must do the same. Running the write is wrong in the first, and answering for it without running it loses it in the second. Only `UNKNOWN` is true of both.
So every rule either counts twice or refuses an innocent twin, and the choice is only where. After prompt replies the second history is everyday use, as by a client that connects for each request, so the write runs. After a hang-up on a slow pipeline the first is likelier.
A gateway that freezes before its notice is out looks idle to the others. To close that, every plain write would have to be published before it starts, and equal writes at different gateways would wait for each other.

**A tester's verdict on that argument.** It holds where the histories are the same: replies that left promptly, and were lost behind a proxy. It proves less than its heading says.

- `UNKNOWN` is true of both histories, so each double count that is left is a choice not to refuse twins.
- A gateway that freezes early, and a resend to a new primary, are not covered. One server knows that its client left unanswered, and has not told the others. Closing those is a matter of cost.
- Nor is a client that freezes with no proxy, since closing with unread replies sends a reset.
- The other three forms that are new since c65b260 follow slow replies, which a server sees. They come from chosen limits, and `conn/trace_test.go` has a test for each that is expected to fail.

**Innocent twins** are kept to this: one for each hang-up, of the same user and library, and none once the pipeline has come again whole. Another host's is refused only if the first client waited 1.5 s, and no twin has come from its own host for a second. Where writes are compared singly (`conn/parts.go`), it is one for each write.

**Cost.** One hash of each plain connection's input, and a few readings of the clock for each pipeline with a plain write. A gateway has three more connections, and asks 30 questions a second. Each server wakes ten times a second to notice a freeze, after which plain writes wait 100 ms.
A twin of a slow pipeline waits for up to 1.4 s, or for as long as that one's client can't be vouched for. So does the first write on a new connection of ioredis, while another from its host is slow.

**What is left.** These count twice if the client times out, as they did on c65b260:

- The client, its proxy or its gateway freezes early, as above.
- The client's timeout is under 0.5 s or over a minute.

These were answered after 1.5 s of standstill before, and so are new for waits of 2 to 4 s:

- With no outage, a partition moves or its node dies between hang-up and resend, and a cluster client resends to the new primary (`TestOpenBugResendToAnotherNodeCountsTwice`).
- Behind a proxy the replies cross the hang-up, and the client names no library and had only just connected. It looks like one that connects for each request. With no fault, so does any client that pauses for over 0.5 s before it resends ([L41](bugs/L41.md)).
- The client or its proxy freezes for over 3 s with late replies, or for 250 ms if no fault had made them late.
- An unknown library's pipeline was answered in over four short pieces, or in one without a write. Or it resends over 4,096 unanswered writes by themselves.

**Tests.** `server/twin_test.go`, `gateway/resend_test.go`, `conn/trace_test.go`, `resends/registry_test.go`, `pubsub/bulletins_test.go`, `TestOnlyAnOutageOrTakenDataEndsAPipelineEarly`.
