# N39: a referral uses up the ID of a block that did not run (open)

**Found by** the tester of [N30](N30.md)'s fix, which caused it.

**How it shows.** `WATCH` stops a block whose hot board is not first. The caller reads again, and sends other commands under the same ID. If none is in the board's slot, they don't run: within one slot they get `IDREUSED`, and across slots `UNKNOWN`, every time. With the board's command first, there is no referral.

**Cause.** The [referral](../referrals.md) is the ID's one reply in the first key's slot, and only the board's slot knows that the block has not run.

**Why N30's fix stays.** Without it every such block is refused, watched or not.

**A fix to try.** Once the board's slot has barred the new ID, the first slot could drop the referral. Nodes have no step for that.

**Test.** `TestOpenBugAReferralOutlastsTheWatchThatStoppedItsBlock`.
