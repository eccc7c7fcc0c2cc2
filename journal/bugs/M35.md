# M35: messages in a long line got `UNKNOWN` though the hubs were answering

**Found by** the tester of [M32](M32.md): four pipelines of 50,000 `PUBLISH`es got 2,530 `UNKNOWN`s on a crowded machine.

**How it showed.** Four pipelines got no error in five runs on one or two cores, so that run's cause is inferred. Twelve at one node got 49,152 `UNKNOWN`s, on one core and with the other two nodes stopped for 300 ms after every 4.
Release 0.3 gave 2,924 `CLUSTERDOWN`s there. With the fix all were published. Each had one run.

**Cause.** A message's limits of 4 and 10 s counted from its posting, so they included its wait behind the relay's other messages.

**Fix** (`pubsub/publish.go`). They count from the last answer to a copy that was ahead of it. Those are finite, so a message without a majority still ends.

**Cost.** Without a majority, the error comes later by the time that the remaining hubs take for the line.

**What remains.** Fifty such pipelines still got 54,000 and 138,000 `UNKNOWN`s. In a traced run, two hubs answered no message for 18 s, and later lines held copies that had been queued anew, which give a message no more time.
By reading, the relay also reviews every waiting message ten times a second, which takes the CPU that it lacks.

**Test.** `TestAMessageInALineThatMovesIsNotGivenUp`.
