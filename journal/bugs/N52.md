# N52: the repeat of a pipeline dropped writes

**Found by** a tester. `BLPOP jobs 0`, `INCR n`, `INCR n` lost the pop's reply. Its repeat under the error's ID counted 1, with no error. All three languages did so.

**Cause.** The ID of a wait ends with the length of its round, so it was not recognised as one of the call's. It was then reported as if it were a caller's own, and the repeat gave it to every write. So it was with a command that had been queued under a caller's ID.

**Fix** (`idOfCall`). The call's ID lists the endings of its waits, as in `stem.*,0w150000`. That also gives an ID to a pipeline with a write and then a wait, which had none. A caller's ID is reported only if all the call's writes have one. Otherwise the error has no ID, and each command's own error has its own.

**Tests.** `TestRules`, "a whole pipeline with a wait" and "one command's own ID is not the whole pipeline's".
