# N40: after a restore, a block that never ran was said to have

**Found by** the tester of [N30](N30.md)'s fix, which caused it.

**How it showed.** A block with a read, under a generated ID, had stored its [referral](../referrals.md) but not committed when a backup was taken. After the restore its retry got `DROPPED the write has run`, and its score was missing.

**Cause.** The referral was marked as holding data, like the block's reply. Backups keep only that such a request has run.

**Fix.** A referral holds no data, so backups keep it.

**Cost.** About 130 bytes in a backup for each.

**Test.** `TestAReferralHoldsNoData`.
