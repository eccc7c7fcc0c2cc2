# M35: messages in a long line got `UNKNOWN` though the hubs were answering

**Found by** the tester of [M32](M32.md): four pipelines of 50,000 `PUBLISH`es got 2,530 `UNKNOWN`s on a crowded machine.

**How it showed.** Four pipelines got no error in five runs on one or two cores, so that run's cause is inferred. Twelve at one node got 49,152 `UNKNOWN`s, on one core and with the other two nodes stopped for 300 ms after every 4.
Release 0.3 gave 2,924 `CLUSTERDOWN`s there. With the fix all were published. Each had one run.

**Cause.** A message's limits of 4 and 10 s counted from its posting, so they included its wait behind the relay's other messages.

**Fix** (`pubsub/publish.go`). They count from the last answer to a copy that was ahead of it. Those are finite, so a message without a majority still ends.

**Cost.** Without a majority, the error comes later by the time that the remaining hubs take for the line.

**Test.** `TestAMessageInALineThatMovesIsNotGivenUp`.

## Longer lines

Fifty such pipelines still got `UNKNOWN`s.

**Cause.** The whole line went to the hubs at once. Each change of the set sent all of it again, behind the first copies and with no more time, and the relay reviewed every message ten times a second.

**Fix.** Only the first 1,024 messages of a slot are out at a time. The rest are in no doubt, so they get `CLUSTERDOWN` if the line stops.

| 50 pipelines at one node | release 0.4.0 | now |
| --- | --- | --- |
| 2,000 messages each, on one core, with the other two nodes stopped for 300 ms after every 15 | 57,642 and 60,565 `UNKNOWN`s, in 11 s | None, in 35 and 36 s |
| 5,000 each, on four shared cores, with no fault | 3.0 to 4.2 s | 2.8 to 3.4 s |

**Cost.** One slot takes at most 1,024 messages from a relay in each round trip.

**Test.** `TestMostOfALongLineThatHasStoppedIsInNoDoubt` shows the bound. The first row has no test, since it needs starved processes.
