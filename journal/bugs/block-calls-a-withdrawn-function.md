# An open block calls a function that its user has lost

**Found by** a tester of access (a model).

**How it showed.** A user with `+fcall|name` queued that call, lost the rule, and still ran it by `EXEC`.

**Cause.** A queued script was taken as allowed if the permissions that scripts carry had not changed. Those leave out the rules about the commands that run scripts.

**Fix.** It is taken as allowed only if all of the user's rules for commands, keys and channels are the same. A change of password still leaves the block alone.

**Cost.** A block with a script is also discarded after a change of its user's rules about commands that scripts can't run.

**Test.** `TestFunctionsFollowTheirCallersPermissions`.
