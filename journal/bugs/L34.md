# L34: a block beside a hot board sees both sides of an expiry

**Fixed.** The holds and trials below are gone from the coordinator, and [open shares](../open-shares.md) replace them. The table is from before the fixes.

**Found by** the test of the second fix of [U20](U20.md). Release 0.3 has it too, and for every key of the pivot.

**How it showed.** Two hashes in different slots had fields with equal expiries, one each millisecond. A client kept copying the length of the one in the board's slot to a string and to a score. A block read a copy and the other hash, and found fields there that had expired before the copy was made.

| the block reads | blocks of 30 that saw two times | at c65b260 |
| --- | --- | --- |
| the string, by name | 0 | 29 |
| the string, in a script that does not declare it | 29 | 29 |
| the score on the hot board | 8 | 30 |

Every write still took effect once, and in all slots.

**Cause.** After an attempt without an instant, the pivot acts as of the votes' time. The keys that its hold lacks are as the decision finds them, with what others have written since. The gap is that from the votes to the decision.

**Fix.** Under a hold, a Decide that meets another key which has been written since the hold began is undone, and names the key. The next attempt holds it too.

On real processes, in one run each, 8 of 20 blocks saw two times before it, and none after. Of 20 that read an absent key, 19 got `TRYAGAIN` before, and none after.

**Cost.** An attempt for each such key.

## The board

| option, judged by reasoning | verdict |
| --- | --- |
| Lock the board for such a block | Exact, but every score would wait for a commit, or for a sweep if the gateway dies. The limits promise otherwise |
| Refuse once the board has changed | All such blocks would get `TRYAGAIN` again, as in U20 |
| Note the members that change during a hold | Work and replicated state on the path of every score, and no help for ranks |
| Have the votes hold at a future time, and log the decision just then | Locks would expire keys early, and a busy node misses a window of 1 ms |
| **Try the pivot's share, and take the trial's time for the block's** | Chosen |

A lagging Decide is now mistimed unless it has a hold and no sorted set of it has changed. Later attempts then send a trial after their first votes. A share that only reads takes the trial's replies. One that writes commits only if its Decide leaves the same trace, a hash of every reply and of its other keys' versions.

On real processes, in one run each of 15 blocks:

| the block | before | after |
| --- | --- | --- |
| reads the copied score | 14 saw two times | none did, and all were answered |
| adds to that score | 14 saw two times | none did, and 12 got `TRYAGAIN` |
| adds to its own score, with or without reading its rank | all committed | all committed |

**A wrong guess.** The trial first came just before the decision, and the shares voted again at its time. But a command across slots has acted on earlier votes by then: all 15 blocks with a `COPY` of a short-lived key got `TRYAGAIN`. The trial now runs the last attempt's commands, before any vote is used.

**Cost.** One more attempt and one more commit, only for a block that expiry has already made start again.

**What was left.** The block's score appears at its decision, a commit or two after its instant. A reader of the board in between misses it, even if it knows by the clock that a key which the block found has expired. While the votes set the instant, only a lock on the board or a refusal prevents that.

A tester found a third way, by reasoning, for blocks whose other shares can't fail or feed a command across slots. The decision's time would be the instant, and each Finish would run its share as of then and give its replies. The request ID's reply would be known only after those, and need another entry and a recovery of its own. That is now [built](../open-shares.md), and such a block takes one attempt. Any other no longer acts before its decision: it gets `TRYAGAIN` ([U20](U20.md)). From level 6 a node answers the same to a gateway of release 0.4.

The tester also ran matches beside a hot board, for 3 s each. The manual's match was never refused, nor one beside expiring fields or keys that live 100 ms. One that sets a key for 2 ms and scores a member that others keep scoring got `TRYAGAIN` in 9 of 29 calls, and in none of 68 before the trial.

**Tests.** `TestPivotNamesAnUndeclaredKeyThatMayHaveChangedSinceItsHold`, `TestHotPivotSeesNoWriteFromAfterItsVotesExpired` and `TestHotBoardGetsNoScoreAfterItsVotesExpired` in `internal/exec/engine`, and `TestHotPivot` and `TestMatches` in `internal/testing/blocksim`.
