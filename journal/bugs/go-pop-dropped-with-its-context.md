# The Go client dropped a pop with its context

**How it showed.** A black-box checker lost 98 of 13,248 jobs through Go clients that had short contexts, no request IDs, or were closed in flight.

**Cause.** Each lost job was matched to the pop in doubt that spanned its place in the queue. One run of a minute, with 32 faults, lost 29.

| lost | the pop |
| --- | --- |
| 6 | Was on the wire when its context ended. The caller got `ErrUnknown`, under `NoRequestIDs` with no ID to ask by |
| 2 | Was on the wire at `Close` |
| 21 | Blocked, and the checker hung up on its own proxy for the Go client. That never ends the call's context, so the client returned the element and the proxy dropped it. Tallow has no part in that |

Eight of the 21 had no such pop in their span, which the first matching ended at the hang-up. With the proxy's wait counted in, a later run left none unmatched.

**Fix** (`client/driver/openpops.go`). A pop that may have run is resolved when its context ends, as a blocking one already was: a fence under its ID either bars it or shows that it has run, and then its reply is fetched.
That may take one more `Timeout`. `Close` ends the pops that wait, and gives the rest a second. Pops get an ID even under `NoRequestIDs`.

To make them provisional would have kept contexts prompt. But it doubles a pop's cost, and workers in different processes would pass one job in each few round trips.

**What is left.** In an outage that outlasts those waits, the call ends with `ErrUnknown` and an ID, by which any client can fetch the element. Two later runs lost 2 jobs and 1 that way, all at a `Close` during a fault, and none to a context.
Scripts and blocks across slots were [fixed later](cancelled-pop-loses-its-job.md).

**Tests.** `TestPopThatWasSentOutlastsItsContext`, `TestCloseWaitsForThePopsThatAreUnderWay`.
