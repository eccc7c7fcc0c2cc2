# A42: an outage cut off a long pop

Found by a tester.

**How it showed.** After its primary had restarted beside another slow pop, a long pop delivered 26 of 100 elements and lost the rest. Any outage of over 4 s did the same.

**Cause.** A pop outlasted its timeout only while an attempt was in flight. Between attempts it timed out, although its reply was stored, and so did the request that resumes a long reply.
That was also limited to five attempts, after which the client even dropped the stored reply.

**Fix.** A write that takes data and may have run is asked for under its ID for 5 minutes (`client/expiry.go`). A long reply is resumed until it has made no progress for that long, and is dropped only at its end.

**Cost.** During an outage, a pop that may have run waits where it got `UNKNOWN` after 4 s. One that can't have run is refused in time, as before.

**Still open.** At the gateway, a pop without a request ID whose reply has not begun gets `UNKNOWN` again, since waiting caused [B31](B31.md). `TestOpenBugGatewayLosesAPopThatAnOutageOutlasts` shows it.

**Tests.** `TestPopInDoubtIsAskedForBeyondTheTimeout`, `TestLongPopOutlastsOutages`.
