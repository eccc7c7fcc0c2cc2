# A kept ID lasted only as long as its first attempt had asked

**Found by** a tester of blocks (a model).

**How it showed.** `WATCH` stopped a purchase whose hot board was not first. A later attempt ran, and its retry came well within its `KEEP`. That ran again if the first attempt had had a shorter `KEEP`, and otherwise got `IDREUSED`.

**Cause.** The first attempt had stored a [referral](../referrals.md). That named a successor ID with the attempt's own seconds, and expired by them.

**Fix.** A coordinator gives the successor the seconds of its own attempt. From level 7, each step that finds a kept referral prolongs it to its own `KEEP` and an hour more, which covers the rest of that attempt. Every attempt must find the referral anyway, so this takes no commit.
The referrals of pops across slots get both changes.

**Cost.** Each such step writes the record again.

**Left.** A pop across slots may be referred, find nothing, and then wait for over an hour. Its ID is then remembered from when it was referred, and not from when it popped. Likewise each part of a command that the gateway splits is remembered from when that part ran. Both are from reading, and have no test.

**Tests.** `TestASuccessorIsKeptForAsLongAsItsAttemptAsks`, `TestAReferralOutlastsTheOutcomeOfEachAttemptThatPassesIt` and `TestRetriesAfterAllButTheRequestHasChanged`.
