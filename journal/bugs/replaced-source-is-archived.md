# A replaced source was archived as if it were current

**Found by** a tester who followed the manual (a model), on real processes.

**How it showed.** An old source came back, and learnt that it had been replaced. Its archiver went on storing an instant each second, and `tallow backup` exited 0. A restore to such a second gave a board from before the disaster, with no warning. Meanwhile the promoted cluster had no archive, and nothing said so.

**Cause.** Nodes gave their logs' ends in any role, and the tools refused only a standby.

**Fix.** A node gives no ends while another cluster serves in its place, and the tools refuse to start there. `archive --forget` works in any role. From level 7 each cut says whether the source has an archive, and the promoted cluster's status then fails until it has a current one.

**Cost.** A monitor of `tallow status` now fires after a switch, until an archiver is started.

**Tests.** `TestAReplacedSourceGivesItsArchiveNoInstant` and `TestAPromotedClusterIsDueItsSourcesArchive`.

**Still open.** The instants from before the old source heard of its replacement stay in its archive, and are not marked. `TestOpenBugAnArchiveOffersInstantsThatWereGivenUp` shows it.
