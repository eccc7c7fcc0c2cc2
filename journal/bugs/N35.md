# N35: a repeated pipeline's reads see the writes behind them

**Found by** a tester of the clients. `SISMEMBER; SADD`, repeated under its error's ID, said that the member had been there before it was added.

**Cause.** A brief read before a write has its reply stored under an ID, but the repeat gave the old IDs only to writes.

**Fix.** Such a read takes its old ID too. A longer read never had one, so a repeat makes it afresh. Its first reply had arrived before any later write was sent, and is among the first call's results.

**Cost.** None.

**Test.** `TestRules`: "the brief reads of a whole pipeline".
