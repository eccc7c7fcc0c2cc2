# N24: go-redis's raw writer gets two replies mixed

**Found by** a tester of the clients. After a cut in mid-reply, `DoRawWriteTo` had written the start of one attempt and all of the next.

**Cause.** The adapter repeated commands that go-redis marks as not repeatable, since they pass their reply on as it arrives.

**Fix.** It gathers such a reply, and hands over only a whole and final one.

**Cost.** The reply is held in memory.

**Test.** `TestHooks`: "a writer gets one whole reply".
