# S9: rules could not deny `DROPREPLY` or the Go client's `DBSIZE`

**Found by** the review of c65b260. A user who could only read was able to drop the stored reply of another's pop, given its ID.

**Cause.** `DROPREPLY` needed only a pattern that matched its key. `TALLOW PARTITION n DBSIZE` was open to all, since the client probes for primaries with it.

**Fix.** `DROPREPLY` needs write access and some writing command, in one selector. The probe is still routed, but the primary gives `NOPERM` in place of the count.

**Cost.** A Go client of 0.3 without `+dbsize` learns nothing from a probe that reaches the new primary itself, and waits for routes.

**Test.** `TestUsers/stored_replies`, `TestUsers/Go_client`.
