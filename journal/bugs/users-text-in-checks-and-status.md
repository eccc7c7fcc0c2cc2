# A gateway's readiness names a key, and status prints a feed's patterns raw

**Found by** a tester of access (a model).

**How it showed.** While a `--copy` filled, `/readyz` gave its key to anyone. A feed's pattern with control characters could steer the terminal, or forge a line of `tallow status`.

**Cause.** Both messages were built from users' text as it was.

**Fix.** The first names no key, and the second quotes each pattern.

**Cost.** None.

**Tests.** `TestReadinessNamesNoKey` and `TestAFeedsPatternsStayText`.
