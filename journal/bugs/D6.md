# D6: no answers for minutes after a surge

**Found by** a tester, with ten times the finale's rate for 10 s from clients that resend after 3 s.

**Cause and fix.** Nothing pushed back, and the resends joined the same queue. Nodes and the gateway now refuse the excess, and drop what a client has given up on: see [overload.md](../overload.md).

**Checked again.** 200,000 operations a second for 10 s, from 20,000, by 1,000 game servers that resend after 3 s, on 200,000 members. The whole cluster shared two cores of a busy machine. One run each; every ledger was exact.

| clients | answers within 1 s, a second | score p99 was back after |
| --- | ---: | ---: |
| Stock | 14,000 | 3 s |
| Through the gateway | 26,000 | 1 s |
| Go | 60,000 | 1 s |

**A fault of the fix for [A20](A20.md).** Calls that wait behind a read lie in their connection, where no gauge saw them. A surge through the gateway was queued whole, and took 16 s to clear.
They now count in the gateway's and the partition's queue, with the time that they have waited, and are refused together with their read.

**Not explained.** In three runs with a backlog of seconds, `tallow bench` reported a few thousand answers a second and then hundreds of thousands in one, with about one core busy.
That suggests a cost in its checker for each unanswered write. The table was measured with the generator from before the checker's fixes.
One run with Go clients, beside other heavy work, took 17 s to recover: their connections had fallen silent, which lifts the ration on retries for 15 s. Three later runs took 1 s.

**Tests.** `TestOverloadIsShedAtFullSpeedAndEndsWithTheSurge`, `TestRequestsThatWaitInTheirConnectionsCountAsOverload`, `TestAbandonedWritesAreNeverLogged`, `TestImpatientServersLeaveAnExactLedger`.
