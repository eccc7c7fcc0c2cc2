# A new password aborted a block that called a function

**How it showed.** A user with `+fcall` but not `+eval` had queued `FCALL` when it was given a second password. `EXEC` replied that the user may not run `eval`.

**Cause.** Any change of a user has its open blocks checked again, and `FCALL` is queued as `EVAL`.

**Fix.** A queued script is not checked again while the user's permissions are the same. If they have changed, the block is refused as before.

**Test.** `TestFunctionsFollowTheirCallersPermissions`.
