# A gateway that is cut off loses the elements of pipelined pops

**Open.** Release 0.4.0 has it too.

**How it shows.** Eight workers each pipeline 20 `LPOP`s at one gateway, whose links to the nodes then drop all packets for 6 s. Another client pops the same list through a second gateway. Nobody hangs up, and nothing dies.
The workers get `UNKNOWN`, which promises that their pops are withdrawn. In one cut of five, 8 jobs were gone. Release 0.4.0 lost 4 in one cut of four.

**Cause, by reading.** The primary has released those replies, and hears no verdict. Once another request has waited a second for the key, it runs the pops. A lone pop would wait for five minutes, and fetch its stored reply.
But a pipeline that has already taken something waits only 4 s, since a client that timed out would drop the replies that it has read. So the gateway gives up, and its withdrawal comes too late. [A freeze](Q2.md) did the same, and is fixed.

| cure, judged by reasoning | its cost |
| --- | --- |
| Let a pipeline wait for a pop whose offer the gateway has accepted | A client that times out drops the pipeline's earlier elements |
| Let the primary wait for longer than the gateway, and then still not know | Every dead gateway stops its keys for that long, and a long cut loses the elements all the same |

**Test.** None, since the cut must fall between a reply's release and its arrival.
