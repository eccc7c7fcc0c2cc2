# The tie-break depended on the order of arrival

Found by a tester: the same matches ranked two players differently when one came late.

**Cause.** `ZINCRTIE` kept the last tie-break that it was given.

**Fix.** It keeps the smaller, and a score without one takes the new one. Entries of release 0.1 replay as they ran.

**Test.** `TestTieBreakDoesNotDependOnTheOrderOfArrival`.
