# V2: two tests of commands across slots had 30 s

**Found by** the review of c65b260.

**How it showed.** `COPY` and `RENAME` across slots were refused now and then on a busy machine, and their tests were given a longer timeout.

**Cause.** They make four commits in a row, and had 1.5 s for all of them. The stalls that were [traced](../block-coordinator.md#a-stalled-copy) were syncs of about a second on a shared disk.

**Fix.** They have 4 s, since [a resend is recognised](../resends.md).

**A second cause** showed in `TestCrowdsAcrossSlots`, which got `TRYAGAIN` after 15 s. We logged each step. On a starved machine they took 0.4 s whatever the load, and the gateway's throttle took that for an overload of its own making.
It cut its limit to one block, so 24 clients took turns at a second each. On default settings a block that queues for one second is refused, so three clients would do.
Once a gateway's limit is down to four, a block now makes way after 100 ms. That adds at most 40 blocks a second for each event loop, which is too few to feed a real overload. The Go client's throttle is unchanged, since there may be thousands of those.

With 24 clients on two keys for 15 s, and each write to a node delayed, one run each:

| delay | blocks served and refused, before | after | scripts, before | after |
| --- | --- | --- | --- | --- |
| 60 ms | 116, 88 | 310, 0 | 49, 147 | 121, 0 |
| 150 ms | 54, 145 | 289, 0 | 13, 132 | 37, 59 |
| 400 ms | 35, 136 | 114, 18 | 5, 139 | 3, 92, and one in doubt |

So scripts across slots that contend for a key still starve when steps take 0.4 s, and the test failed that way once at a load of over 1,000 on 32 cores.

**Tests.** `TestGatewaysBlocksDoNotTakeTurnsBehindSlowCommits`. `TestExpiriesOfFieldsGoWhereverTheirHashDoes` and `TestBitsSketchesAndPlacesCombineAcrossSlots`, on default settings.
