# L26: a script's earlier replies change when the level rises

**Found by** the tester of the fix for [L2](L2.md), which caused it.

**How it showed.** During an upgrade from c65b260, 4 of 531 scripts across slots returned an ID from `XADD` that their stream did not have.

**Cause.** Votes at level 4 have no time. The first one at level 5 gave the attempt its time, and shares then ran again at that, though the script had used their replies.

**Fix.** An attempt starts again if a share that has voted without a time votes with one. None of 523 scripts was then wrong.

**Cost.** One retry for blocks that are under way as the level rises.

**Test.** `TestAttemptStartsAgainIfItsVotesGainATime` in `internal/client/coordinator`.
