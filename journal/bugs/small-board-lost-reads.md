# A failover cost a small board's reads their answers

**How it showed.** Pipelines of updates and reads on a board of 5,000 members, through edges and gateways, with the primary killed or cut off. Reads got `UNKNOWN` although the updates behind them were acknowledged, and every copy was filled again.

**Cause.** A read that an update has passed can be answered only from the changes up to its mark. A copy sends marks from 1,024 members on, but a backup kept a ring only for a set of over 1 MiB. So a new primary had no changes to give. The fault test's board has 24,000 members.

**Fix.** Every replica applies a mark, and now keeps a ring from then on, as if it had been pulled from (`values/copies.go`). A large board's backups thereby keep as long a ring as its primary, and not a quarter.

**Test.** `TestMarksGiveABackupTheRingOfASmallSet`.

**Left.** A replica that has yet to apply a mark has no such ring, which matters only for a failover in a stream's first round trip, or right after a restart.
