# T9: a restore opened the cluster before it had loaded the scripts

**Found by** the review of c65b260.

**How it showed.** A restore that was killed just after the opening left a serving cluster without scripts, and a second run refused that for its keys.

**Cause.** Scripts are loaded by a command, and a closed cluster admitted none.

**Fix.** A closed cluster admits the command that keeps a script, and the run that opens it loads them first. Admission is not logged, so no entry's outcome changes. Below level 5 some node may lack this, and the old order stays.

**Cost.** A client's `SCRIPT LOAD` succeeds during a restore. A cluster whose own scripts leave no room stays closed until `--abandon`.

**Tests.** `TestRestoreDoesNotOpenWithoutItsScripts`.
