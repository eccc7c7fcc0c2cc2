# An older release restores newer data wrongly

**Fixed from level 7. Data of level 6 stays open to release 0.4.0.**

**Found by** a tester of the tools (a model).

**How it showed.** Release 0.4.0 restored an archive of level 6 with exit 0. It had undone an acknowledged `SET ... IFNE`, and dropped kept IDs and functions.

**Cause.** Level 6 kept the numbers of the formats, and each package had its own.

**Fix.** `Level.Formats` gives the numbers of folders, backups and archives, and a test fails if the newest level has none of its own. A backup takes its number when it ends, and an archive before each segment. During an upgrade both ask the controllers for the level first.

**Why level 6 keeps its numbers.** An upgrade can be undone until the level rises, so release 0.5.0 must read what the new tools store at level 6, and it reads only the numbers that 0.4.0 does.

**What is left.** A tool that alone can't reach the controllers as the level rises goes on with the old number until it can.

**Cost.** During an upgrade, the archiver fetches the map once a second.

**Tests.** `TestOlderReleasesAreRefusedAndChangeNothing`, `TestArchiveTakesItsFormatAsTheLevelRises` and `TestTheNewestLevelHasFormatsOfItsOwn`.
