# A60: long pops of one pipeline waited for each other's room

Found by a tester.

**How it showed.** One gateway connection pipelined a pop of 20 MB on each of three nodes. The first one's node was killed in mid-reply. The reply hung for 5 minutes, and then all three were lost.
With no fault, a pipeline of 12 pops of 10 MB to one node stalled for 8 s, and 9 were refused.

**Cause.** A write that returns data waits for room for its reply. That room was held by the replies behind it, which could leave only after its own.

**Fix.** A request that may hold up other replies goes on without room, and its reply waits on the disk (`ReserveReply` in `proto/call/allowance.go`). A node lets one such request run at a time, and none while its buffers are overrun.

| request | how the node knows |
| --- | --- |
| One that fetches a stored reply | From the ID table |
| The first of a plain connection, with later replies waiting | From the connection's allowance |
| The same at a gateway | The gateway sends `TALLOW URGE` |

**Rejected.** Running a connection's pops one after another. A pipeline of thousands of small ones would take a commit each, and outlast its client's timeout.

**Cost.** Such a reply is written to a temporary file. Other requests pay nothing.

**Tests.** `TestLongPopGoesOnAtANodeThatHoldsThePopsBehindIt`, `TestPipelineOfLongPopsDoesNotWaitForItself`.
