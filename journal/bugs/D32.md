# D32: a busy connection was refused for good

**The mechanism is gone.** A refusal no longer waits for a pause. [The contract](../contract.md) goes by what had arrived, and a drain ends a chain of refusals.

**Found by** a tester. One connection sent 6,000 commands a second through the gateway, and the nodes paused for 5.5 s. It got `TRYAGAIN` from then on. The fix for [B19](B19.md) brought this in.

**Cause.** A refusal is withheld until the client pauses, or for 250 ms. The withheld replies filled the pipeline first, which passed for a deep pipeline and began the wait anew.
A connection also rested for as long as its commands followed a refusal for overload, and so could not catch up with them.

**Fix** (`conn/lull.go`). Withheld replies no longer count against the depth of a pipeline, up to 65,536. A tester then showed the same with 400 callers of 50 KB each, so they may also take 16 times its bytes, while the buffers have room. A request no longer counts once it has its reply, so a full pipeline lets its replies go early only when no call is under way. What follows depends on the client:

| client | is served again |
| --- | --- |
| Callers that share a connection and wait for their replies | Once they all wait, which is a pause |
| One that sends regardless, and reads | After 2 s, at the first moment when neither side's socket holds anything back |
| One that writes a whole pipeline before it reads | When it has done: its unread replies stay in the server's socket, which the kernel tells |
| One that stays ahead of the server | When it stops. It is a pipeline without end |

Only a refusal of its own prolongs a plain connection's rest.

**Rejected.** A fixed time lets the rest of a deep pipeline run. Closing the connection makes stock clients resend writes that have run.

**Cost.** A connection that fills its pipeline may have its replies withheld for 1 s. In the case above, service was back within a second of the nodes, at 6,000 and 25,000 commands a second and with 8,000 callers.

**Narrowed again.** A full connection now [reads ahead](../read-ahead.md) while a refusal waits, so it sees its callers pause whatever their replies take. What it had read by then stays behind the refusal, and what comes later is served.

**Closed** (`drainInLull`). Callers whose outstanding requests passed what may be read ahead, 64 MiB or less in tight buffers, could not be told from a pipeline without end, since their pause lay behind input that found no memory.
That input is now refused as it comes, in all partitions, at the cost of a count, for as long as the replies are withheld. So the pause is seen whatever the callers have outstanding.
These refusals follow the first one and begin no wait of their own, or the callers' retries would fall behind them in turn. In the test, 2,000 callers in buffers of 256 KiB were refused for good, and now are served again.

| option | why not |
| --- | --- |
| Serve them sooner | A pipeline without end would run behind its refusal |
| Withhold for longer | Stock clients would resend |
| Tell them apart by `LIB-NAME` | ioredis sends both kinds on one connection |
| Higher limits | They only move the case, and one connection would take the buffers of all |

It costs a pipeline that outgrows those buffers behind a refusal its later commands to other partitions too, which used to run.
A client with more outstanding than its link carries in a second is still one that stays ahead of the server.

**Tests.** `server/lull_test.go`.
