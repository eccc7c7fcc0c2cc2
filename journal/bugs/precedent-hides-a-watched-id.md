# The shortcut for a board's updates hid them from WATCHID

Found by a tester who followed earlier testers' leads (a model).

**How it showed.** A lost connection's pipeline arrived late. Its first write got `OOM`, and its second, a `ZINCRBY` of a busy board, ran. The adapter's retry of the first then ran behind it, where `IFWATCHED` should have refused it.

**Cause.** An update that follows a like one skips `Engine.Admit`, which also tells the watches of each write.

**Fix.** The engine keeps the dates of the watched IDs, and an ID with one of those takes the full path. To turn the shortcut off while any watch exists would have slowed the board for 30 s after each failover.

**Cost.** One look into a map, which is nearly always empty.

**Test.** `TestWatchedIDIsNotAdmittedByItself`.
