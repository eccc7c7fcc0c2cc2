# B5: a stock client's resend counted twice through the gateway

**Found by** a tester, with an outage of 6.5 s, and with `INCR` and a `SET` of 33 MiB in one pipeline.

| cause | fix |
| --- | --- |
| The gateway tried a write for 10 s, and go-redis resends after 5 | It tries for 4 s, and a node holds one for 4 |
| A write ran after its client had hung up | It is dropped unless it is in the log. A client that closes within 100 ms never meant to wait, so its writes run |
| A socket was closed with input unread, which reset it and lost the replies | An oversized request is read past and gets its error. A connection that must end discards input until the client closes |
| `FLUSHALL` and a split command under `ONCE` take two steps, each with its own 4 s (a tester's lead) | One timeout covers both. `KEYS` still gets it for each page, since it changes nothing and a large one needs longer |

**Cost.** An outage of 4 to 10 s now gives errors. A write that is in the log when its client hangs up still needs a request ID to count once.

**Tests.** `hangup_test.go` in `gateway` and `server`, `TestRepliesSurviveInputThatIsNotRun`, `TestWriteOfTwoStepsHasOneTimeout`.
The gateway's tests assumed a fixed primary and a prompt gateway. They now find the primary once the controllers are paused, and wait until the gateway has seen the hang-up.
