# A feed gives up records although the disk stays full

**Found by** a tester of the fixes of feeds (a model).

**How it showed.** Three nodes had one stream of 115 MiB. Another program left one disk 338 MiB short of its reserve. The stream lost 419 of its 600 unread records, behind a gap, and writes were still refused. A stream of half that size was kept whole.

**Cause.** A primary [gives way](feed-fills-every-disk.md) only if that would make room, but does not know how much the feeds take on a short disk. It assumes that the other primaries hold as much as it does. With one stream, that is three times too much.

**Still open.** To count only the primary's own holdings would be wrong the other way: where many nodes' feeds have filled a disk together, none might give way, and writes would be refused for good. Each replica should report its feeds' bytes beside its room, which changes a message between nodes. `TestOpenBugFeedIsTrimmedInVain` shows it.
