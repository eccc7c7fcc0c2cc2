# A gateway refused a new command behind a leftover preflight

**How it showed.** A client sent a script that a limit stops and a second script, read both errors, and sent one more command to that partition. In 310 of 600 tries that got `TRYAGAIN an earlier request was refused`, with no fault. Nothing was lost.

**Cause.** The driver aborts a request that is queued behind an aborted one of its stream. The second script had ended, but its preflight was still in flight, and counted as such a request.

**Fix.** That check looks past preflights. A command that really follows the refusal is still stopped by its turn.

**Test.** `TestPreflightThatOutlivesItsPopStopsNoNewCommand` in `client/driver`.
