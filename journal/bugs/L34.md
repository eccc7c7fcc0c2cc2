# L34: a block beside a hot board sees both sides of an expiry

**Fixed for most undeclared keys. The board itself is open.** The table is from before that fix.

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

**Open.** Sorted sets are left out, since one may be the board. That would have to be locked for a commit, or tell whether the members in question have changed. Neither has been tried.
And a pivot has no hold if it names only the board, or once it has lacked more than eight keys.

**Tests.** `TestPivotNamesAnUndeclaredKeyThatMayHaveChangedSinceItsHold` and `TestOpenBugHotPivotSeesAWriteFromAfterItsVotesExpired` in `internal/exec/engine`.
