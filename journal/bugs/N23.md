# N23: a block that has run ends in a plain error

**Found by** a tester of the clients. Its reply was lost, and its user lost the key before the repeat.

**Cause.** `EXECABORT` counted as a stored reply.

**Fix.** It says only that this attempt did not run, so the doubt stays.

**Test.** `TestRules`: "a block that is aborted at its repeat".
