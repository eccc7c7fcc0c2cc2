# F8: import exited 0 with other databases uncopied

**Found by** a review of the manual, which admitted it. A script that checks only the exit status would go on to retire the source.

**Fix.** It exits 1, as for a skipped key. `--allow-partial` accepts both.

**Cost.** Scripts that import one database of several need that flag.

**Test.** `TestWritesToTheSourceAreNotExcused`.
