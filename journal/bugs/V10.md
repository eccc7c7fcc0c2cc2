# V10: tests that avoided the default settings, or failed on a crowded machine

**Found by** a check of the suite's settings, and by CI.

| tests | finding | change |
| --- | --- | --- |
| Three of a gateway's stop, one of a block's message, and the rotation of credentials | They need no longer timeout | It is gone |
| `TestStopWaitsForWritesThatAnOutageHoldsUp`, `TestStopFinishesAPipelineThatTheGatewayHoldsBack` | With every node paused, a gateway can't warn others of a resend, so plain writes rightly time out at 1.5 s. That is within the stop's 2 s of grace, so only a long timeout keeps them under way beyond it | Each runs both ways. By default the job must be delivered or still there, and the counter must agree with its reply |
| The load during moves, and the Go client of both rolling upgrades | `Patient` hid no refusal | They have the default options |
| `TestUnusableCertificateIsRefusedAtStart` | It is its package's first, and its first command's 90 s began before the program was built. No log of its failure was left, so this cause is inferred | It builds first |
| `TestNextPrimaryDiesBeforeTheLaggardCatchesUp`, `TestPrimaryThatReachesOnlyItsBackupsGoesOn` | They failed together. Links that nobody had cut broke in both clusters in the same seconds, and primaries were replaced. All their proxies run in the test's process, as do the laggards' bursts of 50,000 updates | The scenarios with a laggard run alone, with the same workload and assertions |

**Left.** `TestLargeCollectionsMatchValkeyUnderRandomFaults` keeps its gateway's long timeout. It takes down several nodes at once, or all, for longer than the default. Its plain client then gets the documented `CLUSTERDOWN` and `UNKNOWN`, in two runs of two.
Its judge explains such replies only after a low disk. To run by default, it needs a second gateway whose twins settle timeouts too, with withdrawn pops among the outcomes.

## Two more, at a load of 250

| test | cause | change |
| --- | --- | --- |
| `TestAcrossSlots` | On default settings it needed 256 commits within 1.5 s, to see the limit of rounds | `TestScriptOfEndlessRoundsEndsAtTheirLimit` counts the rounds. On real processes the script may meet either limit, and must change nothing. `TestLimitOfRoundsHoldsUnderALongTimeout` keeps the old assertions, with the timeout that they were written for |
| `TestAShortAuditIntervalLeavesNoPartitionOut` | It missed its bound by one audit. Inferred, and not reproduced: it read two counters at different times, and could count a partition's first entries as audits | It reads both at once, after the first round. The bound is the same |

`TestAcrossSlots` then took any `CLUSTERDOWN` for that script. It now takes only the limit of rounds, or the exact text of one of the gateway's two timeouts once that much time has passed.
It also checks that both keys have their values and versions, and can be written. In 30 runs on crowded cores, 9 met the limit of rounds and 21 the timeout of 4 s.

## A stale reason in status

`TestPrimaryStarvedOfCPUHandsOver` once failed because its node was first barred for a slow disk. Status then named the disk for as long as the node limped, although it only lacked CPU.
A bar now takes a reason that has been reported for 10 s (`TestBarNamesTheReasonThatLasts`).
