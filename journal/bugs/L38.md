# L38: a pool gave errors long after an outage

**The mechanism is gone.** No connection owes or is closed for a refused command. Under [the contract](../contract.md), a refusal holds back only what had arrived when it left, or what `TALLOW PIPELINE` declares.

**Found by** a tester, before any release had it. Twenty connections of a redis-py pool each had a `GET` refused. Twenty seconds later, 19 unrelated `SET`s got `TRYAGAIN`.

**Cause.** Each connection still [owed](F1.md) its `GET`, and the pool lent it to another caller.

**Fix.** A connection of redis-py that owes a command is closed after a second of idleness, since that library replaces it without an error. It stays if it has watches or subscriptions, or may be within a long pipeline.
Forgiving the debt would have let a write pass a refusal again. Other libraries may report a closed connection, so theirs stay.

**Cost.** A new connection. One that is used again within the second still gets its one `TRYAGAIN`.

**Test.** `TestPoolIsNotLeftWithAConnectionThatOwes`.
