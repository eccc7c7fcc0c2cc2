# Recognising a resend, instead of outrunning it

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

**Chosen.** A connection hashes its pipeline. From the age of 0.5 s it posts a notice of 49 bytes, repeats that twice a second, and ends with whether the client has left. Gateways publish their notices through the hubs, which need no log, no primary and no disk.
The old deadline stays for whatever a resend could still harm, and `strongestExpiry` alone decides that:

| pipeline | deadline |
| --- | --- |
| At a gateway, with its notice published | None but the 4 s |
| At a gateway whose notice is late, as in an overload or just after two hubs have failed | Only if it sees an outage |
| At a gateway that does not hear the hubs, or beside nodes of 0.3 | As before |
| At a node | Only in an outage, since a resend comes back to a primary that serves. Writes that are all still held stay, and are dropped at a hang-up |
| With a reply that has taken data | As before, since a client that hangs up drops that reply |
| After one whose length is a multiple of 4 KiB | As before. The two may be one, answered between two of its client's buffers |

Nodes publish nothing: with 1,000 of them in an overload, each message would go to all.

A message goes to the topic `resends-1` of the kind `g`, which no command can name. It has 8 bytes that name its sender, and then each `resends.Notice`. Hubs of 0.3 refuse the kind, so it needs no feature level.

**Races.**

- A resend can be read before its hang-up. So a twin of a pipeline that is still open waits until that ends, or until its client is seen 0.75 s after the twin came.
- A hang-up can be stuck behind input that is not being read. Such a connection does not vouch for its client until it has sent something, which would draw a reset.
- The last replies can cross the hang-up. A notice stays open for 100 ms more, and a reset or unacknowledged output counts as leaving.
- A gateway can die, or lose its last message. Another gateway's notice that has been silent for 5 s counts as left.
- An innocent twin can use up the notice, and the true resend then runs. The sum is still right: two writes were meant, and two ran.

**Wrong guesses.** At first any notice counted as left after 2 s of silence, and a pipeline matched one that was its beginning. With 3,000 clients on a starved gateway, a few of them with equal pipelines, 5,000 innocent writes got `UNKNOWN`.

We took a resend to come from the same address, with the same bytes. Proxies ([L40](bugs/L40.md)) and ioredis ([L36](bugs/L36.md)) showed otherwise.

We expected the resend of a write that waited in a failover to run. Mostly it gets `UNKNOWN`, since the gateway has by then taken the write back from some backup without awaiting its word.

**Cost.** One hash of each plain connection's input, and three more connections for each gateway. A twin of a slow pipeline waits for up to 1.25 s, or for as long as that one's client can't be vouched for. After a hang-up that no resend follows, one identical pipeline from that pool gets `UNKNOWN`. Nothing can tell those two apart.

**What is left.** These count twice if the client times out. The first four were answered after 1.5 s of standstill before, and so are new for waits of 2 to 4 s.

- A client that names no library resends only the unanswered part of a pipeline ([L36](bugs/L36.md)).
- Behind a proxy the replies cross the hang-up, and the client pauses for over 0.5 s before it resends ([L41](bugs/L41.md)).
- The resend reaches a gateway that has just started, or that can't hear the hubs.
- The client sends a pipeline in pieces of whole commands, and the first is all answered before the next comes, and is under 4 KiB or over 256 KiB ([L37](bugs/L37.md)).
- A partition moves between hang-up and resend, and a cluster client divides its pipeline anew (`TestOpenBugResendThatIsDividedAnewCountsTwice`).
- The client's timeout is under 0.5 s or over a minute.

**Tests.** `server/twin_test.go`, `gateway/resend_test.go`, `resends/registry_test.go`, `TestOnlyAnOutageOrTakenDataEndsAPipelineEarly`.
