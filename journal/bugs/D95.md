# D95: a deposed primary can serve stale reads after the controllers' folders are rolled back

**Found by** simulator seeds 500262 and 633637. It is open, and inside the fault model: the controllers knew that their folders were old, and no node had lost a disk.

**Cause.** An echo names its sender's map by version alone (R4). Controllers on old folders use versions a second time, in a new era. R15 holds the partitions, but other changes still raise the version.
A primary that missed its own deposal takes those maps. Once their version reaches the one that its former backup names, `noteEcho` counts the echo. No write commits, since the backups refuse the old epoch.

**Not tried.** Sending the era in the echo from level 4 on, and counting it only if `History.Contains` that stamp. `tickReads` needs the same test. This changes a message of every round, so it needs the upgrade tests.

**Test.** `TestOpenBugEchoFromAnotherEraConfirmsARead`.
