# Random picks were unfair

Found by a tester: one player won a raffle four times as often as another.

**Cause.** A pick was the first member after a random hash, so it favoured those behind wide gaps.

**Fix.** It is the member at a random rank ([random-picks.md](../random-picks.md)). The first pick from a large collection after a restart waits while it is counted.

**Tests.** `TestRandomPicksAreUniformWhateverTheNames`, `TestRandomKeyIsUniformAmongTheKeysThatHaveNotExpired`, `TestPopOfManyMembersIsFairAndNeedsLittleMemory`, `TestEntriesOfTheFirstReleaseKeepTheirPicks`.
