# Replaced tests

A test may be replaced only by one as strict. This is a second reading of those that changed with their code after 3d04c8fa, by their diffs. [contract](contract.md) covers the rest of `internal/front`.

## Weaker, and now restored

| test | what it had lost | now |
| --- | --- | --- |
| `TestPlainClusterClientKnowsTheBackups` | Any three different strings passed for the replicas | Each address is dialled, and they must be the three nodes |
| `TestWalkFailsForAClientThatLacksANode` | No informed client walked beside the stale one | One of another user is served, and does not use up the refusal |
| `TestAFrozenHubIsOwedLittle` | The frozen hub was only ever a backup | It is also the primary, with a failover |
| `TestNoFormOfExpiryLeavesAnEarlierOneHeld` | For a key that is fetched, nothing checked what its name says | The earlier expiry must be gone after the fetch |
| The release test of backups | Nothing checked the warning for a backup of different instants | `TestBackupAndHistoryRestoreWhole` wants it for those of 0.1 and 0.2, and no others |
| The release tests of users | No old node rewrote what a new one had stored | `TestOldNodeKeepsTheRulesThatANewNodeHasStored` |
| `TestNoWayToRemovePassesWokenWaiters` | Removals behind a push or a read of their pipeline, and a trimming `XADD` | All three are back |
| `TestLongLineMakesNoTakeFinalForASilentGateway` | It went with the long line, and left no unit test of a silent gateway's waiter | `TestWaiterOfASilentGatewayLeavesItsJobToTheNext` |
| `TestWaiterFollowsAPushBehindAWriteThatCreatesNothing`, and M37's test | Only random scenes covered them, and only beside Valkey | `TestWaiterIsServedBeforeADeleteWhateverCameBeforeItsPush` |
| `TestBlockingPops`, a block that fills two lists | A scene's third waiter | It is back. The other change follows Valkey's order |

The code passed all of these as it was.

## Weaker, because the behaviour changed

| test | verdict |
| --- | --- |
| The adapters' "stopped as it is applied" | Only the Go client keeps the pipeline's scene, and the others use a `STRICT` block. That is one of the contract's three losses. No test now shows what an adapter's plain pipeline gets |
| The gathering's tests | The mechanism is gone. `TestWaitersThatReturnStandByWhenTheyBegan` covers waiters that return before the push. None covers those that return to an element, which is [an open bug](bugs/M12.md#second-reader) in a move |
| `TestSubscriptionsOutlastAFrozenNode`, `TestASubscriberOutlastsEachHubInTurn`, `eachFault` | They no longer publish with no primary, [by choice](message-majorities.md#second-reader). The order and counts that they assert are the same. `eachFault` has three more faults, and `TestBackupsAlonePublishNothingAndKeepNoSubscriber` has the old scene |
| `TestNoPushRunsBehindAScriptThatALimitStops`, and a scene of `TestResentScriptsAndStoredRefusals` | They were weaker with no licence from the contract, and go with the stop behind a script: see [contract](contract.md) |
| L67's test | It allows the gateway time to hear of the flush, which is the limit on that page. It adds a script across slots, and `TestFlushEndsOnceTheGatewaysHaveEmptiedTheirCaches` is for the wait |

## As strict, or stricter

| test | why |
| --- | --- |
| L61's | It reads back each key, alone and in a block |
| L29's | No library may get an error, where some could |
| The adapters under redis-py 8 | Under 7.4 they assert what they did. Under 8 a stalled write may be sent again, and must still count once. CI installs only 7.4, so it never runs that branch |
| The release tests of mended hashes | They restart all at once, as an upgrade from 0.3 must. They assert the same, and that the primary stays |
| The pops' lines and stacks in `internal/serve` | Those that wanted a pop made final now want the opposite. The others start from a full stack, and assert the same order |
| `TestSuccessorWithdrawsATakeOnlyIfNoQuorumCanHaveHeardOfItsRelease` | It keeps its eight cases, but stops at the decision. `TestTakeOfASilentGatewayIsWithdrawnIfItsPrimaryDies` follows that to the lock |
| The two tests of a cut (T32) | An expected failure became two assertions |

## The path of a write, after ec9da4a4

A second reading of the tests that changed with [the log's ring](one-write.md), [the commit rule](sent-to-all.md) and [bundles](bundles.md).

| test | verdict |
| --- | --- |
| `TestGarbledBlocksTakeNoSyncedEntry` | Stricter. Commits overlap, blocks are also lost, and all that is left must be a prefix. Like the old one, it only starts logs that were closed, though a start after a crash now has more to write. `TestPowerCutDuringAStartTakesNoSyncedEntry` adds that |
| `wal/damage_test.go` | As strict. Each test waits for the row before it damages it, and asserts the same. `ring_test.go` damages what only the ring has |
| `TestTornLogTailIsCutOff` | As strict: it tears the row's last record, and erases the copies as before. Torn writes to the ring are left to the tests above |
| `TestFlippedBitInTheLogIsRepaired` | As strict. The segment has ended by then, so erasing its ring loses nothing, and only the flipped bit can cause the rebuild |
| `TestWriteBehindALikeOneIsStillJudgedByItsIDAndItsTurn` | **Weaker, and now restored.** Nothing checked the grants, or that a write which has exceeded one follows no precedent. `TestOnlyAWriteWithRoomIsAPrecedent` has the first again, and `TestWriteThatHasExceededAGrantFollowsNoPrecedent` the second |
| `TestNoOutcomeDependsOnWhereBundlesAreCut` | It asserts the same, and adds locks, dropped replies and deleted keys. Scripts are rarer and the time changes less often, since either now ends a bundle. It passed with 39 other seeds at twice the length |
| The three tests of waiting for stragglers | Gone with that wait. `commit_test.go` asserts the new rule with each backup as the slow one, and fails without R19 |
| `TestDeadBackupIsNotWaitedFor` | `TestCommitWaitsOnlyForTheFasterBackup` is stricter, since its backup is not known to be dead |
| The test of a successor's withdrawals, and `cluster_test.go` | Only their set-up has changed |

The code passed all of these as it was.

## Blocks across slots

These changed with [open shares](open-shares.md), after ec9da4a4. Package `locktest` did not change.

| test | verdict |
| --- | --- |
| `TestOpenBugAReferralOutlastsTheRefusalOfItsBlock` | That bug is fixed, and `TestOtherCommandsMayFollowAReferredBlockThatWasRefused` requires so |
| U20's expected failure | Weaker: it was deleted, and the bug is still open for shares that vote. Restored as `TestOpenBugBlockThatVotesBesideAHotBoardFindsNoInstant` |
| `TestHotPivotCommitsWithAnyNumberOfUndeclaredKeys`, `TestHotPivotThatOnlyReadsKeepsItsTrialsReplies` | Holds and trials are gone, but these blocks must still commit amid expiry. `TestBlockBesideAHotBoardCommitsAmidExpiry` restores that |
| The serial history of `blocksim` | Weaker: a call that went before a block which only reads could change a reply that its client already had. `checkGiven` restores that. The rest is as strict, with eleven more broken rules and a check for late decisions |
| `TestHotPivot` in `blocksim` | Weaker, as the product is: a block with a command across slots may now get `TRYAGAIN` with no fault, however often. That is [U20](bugs/U20.md), and is not restored. Other blocks must still commit |
| L34's expected failure | Stricter: it is now an assertion |
| The engine's tests of holds and trials | As strict. They run at level 5, the last that has those |
| `across_test.go` | As strict. Three refusals are followed by a pause, since they now hold back later writes, and a new case checks that |

## `outrunLog` in the tests of moves

It wrote 6 MiB once, and waited for every log to be under 4. One run waited in vain at 4,912 KiB, which is six usual files and one whose room had doubled four times, as it does when many segments await a flush. Nothing ends that last segment but more writes.
It now writes further rounds while it waits, and demands the same share of all that it has written. The cause is inferred from that size.

That was too little. A run waited in vain at 27.5 MiB, since its five rounds came to 30 MiB and the last segment can take 32. A later round now has 54 MiB, so two thirds of what was written is more than any trimmed log can hold. With 2,048 descriptors, which make segments double sooner, the old helper failed at the very same size in one run of two.
A second reader found that size to be exactly six usual files and one that had doubled seven times. They asked for a cap of 40 MiB, so that further rounds hide no leak, and it has one.

## The generator, the disk queue and three tests of load

| test | verdict |
| --- | --- |
| `outrunLog` | As strict for its purpose. A log that is under two thirds of all that was written can't reach back to before the first round, however many there were |
| `testReconnect` in the benchmark | **Weaker, and now restored.** It no longer checked that a replaced client is closed |
| `testEventLoops` | As strict. It has moved to `TestBothTallowTargets`, and still asserts that a fast run has loops and that a slow one drops them |
| The two tests of the benchmark's resends | As strict. Overload is now retried by `fleet`, where `TestOverloadGetsFewAttempts` has the refusal behind a doubt |
| `sys/diskqueue` | **Weaker, and now restored.** Nothing showed that a direct write ever goes without a separate sync. `TestDirectWriteInPlaceNeedsNoSeparateSync` does. `TestEveryWriteAsksForASync` sees that it has `RWF_DSYNC` |
| `TestCopies` | As strict. The deadline only catches a hang, and still does |
| `TestASurgeWithoutIDsIsPushedBackAndNotRefused` | Its timeout of 4 s is stricter than the default, since a refusal is wrong for longer. But it sends only one command to one slot, and so missed [a bug](bugs/impatient-parts.md) |
| `TestThirdReplicaHasEveryWriteWhenBothOthersAreRolledBack` | New, and replaces nothing. It runs only on request. `TestATurnsFramesLeaveBeforeItsReplies` always checks that a node's frames reach its sockets first |
| The count of each command's work, in several processes | As strict. Every process numbers the same forms in the same order, and each number has one shard |
| Five scenarios in which two machines of five go on | They now need an operator's word, as [R18](bugs/L7-controllers.md#second-reader) does. What they then assert is the same |

## A host that stalls

A host can withhold its CPU or disk for a second or more. To find the tests that then fail, the processes of a dozen packages' tests were all stopped for 1 to 2 s, about every 6 s. Of eight such failures, six were a plain write or message that met its timeout of 1.5 s, in a test of something else.

| option | verdict |
| --- | --- |
| Repeat a refused write | No. It would hide a refusal that has no cause, and a write in doubt can't be repeated |
| Timeouts of 90 s | No. A node holds nothing for over 4 s. A link's patience, a drain and a push-back are all shares of the timeouts, so these would behave as in no real cluster. A request that is never woken would pass too |
| A plain write gets the 4 s of any other request | Chosen. It is the setting that the manual offers, and was the default in 0.4.0 |

`testcluster` and the gateway's own harness now start servers so, unless a test asks for `DefaultTimeouts`. No assertion changed with that. The tests lose only the demand that each plain write end within 1.5 s. These still make it, or need that timeout:

| promise | on the default timeouts |
| --- | --- |
| A plain write is answered before its client resends | `TestPlainWriteIsRefusedInTimeDuringALongFailover`, `TestBackupsAlonePublishNothingAndKeepNoSubscriber`, the hasty client of `TestPlainWriteOutwaitsASlowFailoverIfItsTimeoutIsRaised`, and all of `front/server` |
| A failover is hidden from stock clients | `TestPipelineAcrossAFailover`, `TestWritesCountOnceAndInOrderAcrossFaults`, `TestSocketIOGoesOnAsEachNodeDies`, `TestRateLimiterAllowsExactlyItsBurstThroughAFailover` |
| Faults, moves and upgrades | Every rig in `faults` and `movetest`, `TestUsersBehaveAsARegisterUnderFaults`, both rolling upgrades, and whatever runs an older release |
| Stops, abandoned writes and impatient clients | `withEitherTimeout`, `TestStopAnswersNoBlockingCommandBeforeItHasLooked`, `abandonWrites`, `TestImpatientServersLeaveAnExactLedger` |

Users' clusters from `tallowtest` keep the defaults too.

A stall of only some processes brings a failover, and a test that talks to the old primary then gets `MOVED`. Two tests of queues failed so. The 33 tests that name `SteadyPrimaries` pause no node, and now let one be silent for 4 s.
That can't be the default, since a test that pauses a primary needs its failover within a request's time. They lose only the demand that no failover happen by chance, which `TestHugeCommandsSetOffNoFailover` still makes.

Three tests changed by themselves:

| test | change |
| --- | --- |
| `TestAcrossSlots` | Its gateway's timeout is 90 s, since some requests take dozens of commits in a row. Only the script of endless rounds goes through a gateway on the defaults, and its time no longer includes the set-up |
| The scene `doubt` of `TestDecisionThatItsNodeReadsLateRunsOnlyIfItsClientHasStayed` | It keeps its 1.5 s. The first write has a request ID, and a block that is refused before its decision leaves is sent again. The client now leaves only on `UNKNOWN`, where any error would do |
| `TestOpenBugIdleClusterClientMeetsAClosedPort` | It stops the node that its client takes for the primary. After a failover by chance it stopped another, and the bug would not have shown |

**Left.** One such failure was [the product's](bugs/votes-lost-in-a-stall.md). These each failed once under stalls, and still can. Stalls of the disk alone were not tried.

| test | cause |
| --- | --- |
| `TestUsersOutliveEveryProcessAndTheControllersFolders` | A change of users lost the controllers' leader, and rightly got `UNKNOWN` |
| `TestSettingsThatOverflowStayRefused` | A server that is short of buffers counts its own pause as its client's stall, and closes the connection |
| `TestRunThatFoundNoLeaderAcceptsNoLossForTheNext` | The dry run found no leader, and took a controller for cut off. Inferred: the stall used up its wait for an election |

## A second reading of those, and of the standby's tests

| test | verdict |
| --- | --- |
| Plain writes get 4 s in `testcluster` and the gateway's harness | As strict, but for speed. The gateway's tests that need a timeout to fire set their own. `TestPlainWriteIsRefusedInTimeDuringALongFailover` pins the shipped 1.5 s from both sides, and the pops' faults, moves and upgrades keep the defaults |
| `SteadyPrimaries` | As strict. No assertion changed, and none of those tests is about suspicion |
| `TestAcrossSlots` | With 90 s, its contended pivot no longer shows [that deadlock](bugs/deadlock-at-an-unlocked-pivot.md). `TestCrossingBlocksWaitForFewCommits` does: without reservations it fails at 289 commits |
| The scene `doubt`, and the idle cluster client | Stricter, and as strict. Both now reach the scene that they name |
| The expected failure of a node whose copy is replaced | Stricter: it is now an assertion. But it had only a patient client, and so missed [a loss](bugs/Q2.md#an-impatient-client) |
| The orders to follow, in `failover` and `faults` | Stricter. Each is first refused, and then asserts what it did |
| `TestRandomCommandsMatchValkey` | As strict. It leaves out only `DELEX` and `IFNE`, which are new, and which that Valkey lacks |
| The standby's load, from a pause of 2 ms to 10 | **Weaker, and now restored** in the two tests that end a source under load, since fewer blocks were under way at that moment. They passed 20 times on two cores. The other two compare digests, and wait for counts of events |
| A standby's refusal of scans and scripts | **Weaker, and now restored.** It asked again after any reply, even a served one, and no longer wanted `CLUSTERDOWN`. Now it asks again only after an error |
| The simulator's hook "S4 a copy counts after it was discarded" | It was dropped because the simulator never noticed it. So the simulator says nothing of that case |

## After Valkey's suite

| test | verdict |
| --- | --- |
| The case `scan_misses_keys_of_acknowledged_block` | It pauses a primary for 1.5 s, so the contract refuses 55 of its 60 plain blocks, and at times all. A copy sets `--plain-write-timeout 10s`, and demands that half succeed. All 60 did, and no `KEYS` missed a key |
| `resp.TestParse` | It wanted `"a"b` refused. Valkey 9.1 reads `ab`, and so does Tallow now. Two lines with a quote that is really unbalanced take its place |

## After 0.5.0

Each was read by a tester (a model) who had not written the change.

| test | verdict |
| --- | --- |
| The tests of early replies and of the order of released pops | Their mechanism is gone. The replacements are as strict |
| `TestNoPopBecomesFinalInALongLine` | **Weaker, and now restored** to 64 open pops |
| `TestEveryWriteThatChangesAVersionLeavesOneRecord` | **Weaker than needed, and now narrowed** to a `SET` or `MSETEX` whose timer is already due |
| Two tests of open shares, now at level 6 | As strict there. The limit on visits at level 7 got a test of its own |
| The pipeline's simulator, rule 2 | **Weaker.** It allows 0.25 s after the last reply before a hang-up, which is a known issue. Rules 3 and 4 are stricter |
| The bound on decisions in blocksim's retries, from 8 to 38 | Loose, but it follows from the limit on referrals |
| The simulated pair's lighter load | It hides no loss. With the usual load, 13 of 1,000 seeds time out, and the four that were traced were still advancing |
| The standby's roles and simulated source, the tests of formats, and those that set up a tagged connection | As strict |
