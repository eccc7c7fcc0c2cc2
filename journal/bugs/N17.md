# N17: a long pop gives up at its second fault

**Found by** the review of c65b260. Two brief faults, over 30 s apart, ended a wait in doubt.

**Cause.** The 30 s ran from the first failure of the whole call.

**Fix.** They begin again once a round has ended, or its server has been seen alive while the wait still has time.

**Test.** `TestRules`: "with two faults that are further apart than the timeout". It leaves out go-redis, whose 30 s no test can shorten.
