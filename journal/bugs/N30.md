# N30: a request ID gets a block beside a hot board refused

**Found by** a tester of the clients. `HINCRBY player; ZINCRBY board` in one block worked from a bare client. From an adapter it failed whenever the board was busy. The Go client had the same rule.

**Cause.** A hot board must be the pivot, but a retry looks for the reply in the first key's slot. So a block that might be retried could not change its pivot.

**Fix.** The first key's slot stores a [referral](../referrals.md) to the board's.

**Cost.** One more commit, away from the board, for a block that was refused before. A block across slots that gets `IDREUSED` takes one more too.

**Test.** `TestBesideAHotBoard`, and `TestReferralToAHotBoard` in the simulator, whose board comes and goes.
