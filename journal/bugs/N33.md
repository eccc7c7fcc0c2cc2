# N33: a request ID gets a pop across slots refused

**Found by** a tester of the clients. An adapted `BLPOP a b` could never take a job of 5 MiB, nor `BZPOPMIN a b` a member of a hot set. Bare clients could.

**Cause.** Under an ID the pop ran as a block across slots, so that its reply would be in the first key's slot. Such a block has limits that one slot's pop lacks.

**Fix.** A pop that meets such a limit stores a [referral](../referrals.md) to its source, and pops there alone.

**Cost.** Such a pop takes a refused attempt and two commits. Other pops are as before.

**Test.** `TestRules`: "a pop across slots takes a long element", and `TestBesideAHotBoard`.
