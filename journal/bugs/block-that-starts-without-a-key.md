# A block in doubt can't be repeated if it starts with TIME or ECHO

**Found by** a tester of the clients (a model).

**How it showed.** The Go client's repeat of such a block under its `UnknownError`'s ID got a plain `ERR`, although the block had run.

**Cause.** Only under its own ID did the client put a command first that can take `ONCE`.

**Fix.** It does so under a caller's ID too, if the first command can't take it. A block across slots carries its ID on any first command.

**Cost.** None.

**Test.** `TestBlockUnderAnIDMayStartWithAnyCommand`.
