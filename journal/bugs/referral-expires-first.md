# A kept ID lasted only as long as its first attempt had asked

**Found by** a tester of blocks (a model).

**How it showed.** `WATCH` stopped a purchase whose hot board was not first. A later attempt ran, and its retry came well within its `KEEP`. That ran again if the first attempt had had a shorter `KEEP`, and otherwise got `IDREUSED`.

**Cause.** The first attempt had stored a [referral](../referrals.md). That named a successor ID with the attempt's own seconds, and expired by them.

**Fix.** A coordinator gives the successor the seconds of its own attempt. From level 7, each step that finds a kept referral prolongs it to its own `KEEP` and an hour more, which covers the rest of that attempt. Every attempt must find the referral anyway, so this takes no commit.

Two other requests have several records, and had the same mistake: a pop across slots that is referred, and a command that the gateway splits, if a first attempt ran only some parts. A retry now has each part that it finds count from then. Such a pop passes its referrals again after each wait.

**Cost.** Each such retry writes the record again.

**Tests.** `TestASuccessorIsKeptForAsLongAsItsAttemptAsks`, `TestAReferralOutlastsTheOutcomeOfEachAttemptThatPassesIt`, `TestThePartsOfAKeptIDCountFromItsLatestAttempt` and `TestRetriesAfterAllButTheRequestHasChanged`.
