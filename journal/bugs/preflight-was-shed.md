# An overload refused pops and scripts that have no request ID

**How it showed.** `TestASurgeWithoutIDsIsPushedBackAndNotRefused/relayed` once got 10,700 refusals before their timeout, against rule 6 of the contract.

**Cause, by reading.** A gateway sends a read ahead of a pop, or of a script that may pop. That preflight did not share the pop's patience. Once a node had shed it and the retry budget was spent, it was given up, and its stream's requests with it.

**Fix.** It is as patient as its pop (`driver/preflight.go`).

**Test.** `TestPreflightOfAPatientPopOutlastsAnOverload`. The surge itself did not fail again in the few runs that we made before the fix.
