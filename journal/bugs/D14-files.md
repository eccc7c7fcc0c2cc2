# D14: an unreadable file, and an unreadable parent

Found by a tester. A store file that always gave `EIO` ended the node at each start. A folder under a parent of mode 0711 did not start.

**Cause.** A read error was never damage, and syncing the parent needs to open it.

**Fix.** A lasting read error is damage, but only after the wait that [A18](A18.md) describes: the first fix did not wait, and erased sound stores. `folders.Sync` passes over a folder that it may not read, for nodes, controllers and backups alike.

**Cost.** None.

**Tests.** `TestSpellOfReadErrorsIsWaitedOut`, `TestUnreadableFileIsGivenUpOnlyOnceOthersServe`, `TestSyncPassesOverAFolderThatMayOnlyBeEntered`, and the case `unreadable_value_file_fills_disk` with `HOW=eio`.
