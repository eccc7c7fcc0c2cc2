# T17: a full archive could not be pruned, and a power cut undid an export

**Found by** the review of c65b260.

**How it showed.** An archiver that had filled its disk exited at each start, even with a shorter `--keep`. A power cut a second after `export --jsonl` brought back the file before it.

**Cause.** The first write came before the first pruning. The export did not sync its folder, and nothing synced the new parents of a backup's folder.

**Fix.** The archiver prunes first. If even the label finds no room, it deletes before it writes that. The export syncs its folder, and each new folder's parent is synced.

**Cost.** None.

**Tests.** `TestArchiverPrunesBeforeItWrites`. A full disk and a power cut need a loop device, so the review's two cases showed those. They pass, and the project has no test of the syncs.
