# L20: a block that was undone still drops a stored reply

**Found by** a tester, at b4e21323.

**How it showed.** `DROPREPLY` ran in a block that `STRICT` or a limit then undid. The retry of an earlier pop got `DROPPED` all the same, and its job was gone.

**Cause.** The command changed the table of request IDs at once, and a rollback leaves that table alone. A pivot's share that is undone for another slot's failure had the same fault.

**Fix.** From level 5 the transaction only notes the ID, a rollback forgets the note, and the reply is dropped as the entry ends.

**Cost.** None.

**Test.** `TestUndoneBlockDropsNoReply` in `internal/exec/engine`.
