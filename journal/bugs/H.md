# H: tests that fail now and then

Found by a review, and by running the whole suite on a swamped machine and on two cores. [H-movetest.md](H-movetest.md) has the tests of moves.

| test | cause | fix |
| --- | --- | --- |
| Fault tests that run `tallow move` | The command gave up after 3 s of a slow election | It waits for 30 s while most controllers are there |
| `TestFullReadsSeeOneInstantBesideWritersAndStalledReaders` | A starved primary handed over, and the test's client did not follow `MOVED` | It does |
| `TestImportFromServerWithoutExactExpiry` | A real bug: the importer let keys expire a few milliseconds early | In the importer |
| `TestStoreKeepsToItsShareOfDescriptors` | It counted open files before Pebble's goroutine had closed those that it evicted | It waits for that, with the same bound |
| `TestEveryCommandKeepsItsTurnsShortAndItsHeapWithinTheLimit`, for `COPY` of a huge element | A real bug, part of D8: it holds the element three times, in 118 of 120 tries in a row. The test allows two, and had mostly passed because a pooled buffer was in its baseline | Not fixed. That one form is held to three, and a test that is expected to fail holds it to two |
| Tests of `recover` that restart controllers | Their ports were in the range of outgoing connections, and another process took one meanwhile | They reserve ports like the other tests |
| `TestSeveralLongPopsAtOnceStayWithinTheBudget` | A real bug: [a starved collector](D8.md#a-starved-collector) | Narrowed in the node |
| `TestFlippedBitInTheLogIsRepaired` | Its fixed offset could lie in the zeroes before a seal, which hold nothing | It flips the first byte from there on that is not zero |
| The two tests of a season's end during a move, once each, and `TestSortedSetsThatDoNotFitTogetherTakeTurns` twice | A load average of 250 to 400 on 32 cores. A load that takes 0.6 s outlasted a request's 4 s. The controllers held over 20 elections in a minute, and requests were refused or ran out of time. No answer was wrong | None |
| `TestSortedSetsThatDoNotFitTogetherTakeTurns`, a third time | Its last reads had to end within a request's 4 s, which is a limit on elapsed time. On two cores a load took up to 2.9 s at 4be6f21, and up to 3.4 s later | A read that is refused for a slow load is repeated, and one must wait for a load and be answered. A review found the refusal right: a longer hold would bring [B5](B5.md) back. The repeat would hide a wake-up that is missed only now and then, so two tests without a clock check that: `TestReadOfABoardThatTakesTurnsIsWokenByOneLoad` and `TestReadWaitsForItsLoadForTheWholeHoldAndNoLonger` |
| The same, a fourth time | That check needed some primary to lead more boards than fit. At a load average of 490 the map changed, and 211 reads in a row were answered with no load | It is replaced by two tests with no real clock: `TestReadOfABoardThatTakesTurnsIsWokenByOneLoad` and `TestReadWaitsForItsLoadForTheWholeHoldAndNoLonger`. A review injected five missed wake-ups, and they caught three, so the latter now uses the real callback, and catches the other two |
| `TestDialNamesWhatItReached` | One second for a handshake that must succeed | Only the case that must time out has that |
| `TestHugeCommandsSetOffNoFailover`, and the laggard that must stay in sync in `TestPrimaryDiesWithABackupFarBehind` | A silent primary was replaced. For the first, a real bug: [G4](G4.md) | The first in the node. A fair trial was weaker, and was taken out |
| The node's tests with go-redis's cluster client, not seen to fail | Its 3 s timeout | The harness's patience |
| `TestOnlyWhollyResidentMemoryIsGathered`, not seen to fail | The kernel may refuse a huge page for a moment | Up to ten passes, as the product makes |

**Tried and taken out: a fair trial.** A test that allows no failover was made again, eight times at most, if the controllers had logged a silent primary and the kernel counted 60 ms that a node had waited for a processor.
A review found that weaker than a single trial: the wait is summed over a node's life, so the condition nearly always held. All seven tests have their single trial back.

The clock and memory tests of the list can meet only real bugs, and are unchanged.
