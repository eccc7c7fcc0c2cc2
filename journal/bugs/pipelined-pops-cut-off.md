# A gateway that is cut off loses the elements of pipelined pops

Release 0.4.0 has it too.

**How it showed.** Eight workers each pipeline 20 `LPOP`s at one gateway, whose links to the nodes then drop all packets for 6 s. Another client pops the same list through a second gateway. Nobody hangs up, and nothing dies.
The workers get `UNKNOWN`, which promises that their pops are withdrawn. In one cut of five, 8 jobs were gone. Release 0.4.0 lost 4 in one cut of four.

**Cause, by reading.** The primary has released those replies, and hears no verdict. Once another request has waited a second for the key, it runs the pops. A lone pop would wait for five minutes, and fetch its stored reply.
But a pipeline that has already taken something waits only 4 s, since a client that timed out would drop the replies that it has read. So the gateway gave up, and its withdrawal came too late. [A freeze](Q2.md) did the same, and had a patch that detected freezes by a late timer.

**Fix.** A primary releases a reply only after the gateway has accepted its offer, and withdraws any other pop. So the gateway knows which pops `UNKNOWN` can no longer withdraw: those that it has accepted, and the final ones.
It asks for their stored replies for up to five minutes, whatever else is in their pipeline (`driver/provisional.go`). The detection of freezes is gone.

**Cost.** Such a pipeline can outlast rule 1, if its gateway is cut off just then. A client that times out drops the elements that it has read, and may repeat the pipeline's other writes.
Nothing can serve both that client and one that waits, since the gateway can't know whether the pop has run. A longer wait at the primary would only move the limit, and let each dead gateway stop its keys for that long.

**Test.** `TestPopEndsInDoubtOnlyIfItCanBeWithdrawn`, in which a scripted node makes the offer and falls silent. It replaces `TestPopIsAskedForAgainAfterItsGatewayWasFrozen`.
