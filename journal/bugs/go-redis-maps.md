# go-redis sends a map in another order each time

**Fixed for `MSET` and its kind. Open for fields.**

**Found by** a tester of the clients (a model).

**How it showed.** The same `MSet` of a Go map, under one request ID, ran again and overwrote a later write. `HSet` and `XAdd` with a map get `IDREUSED` on some repeats.

**Cause.** go-redis flattens a map before the adapter sees the call. An ID belongs to the first key, and knows its request by the arguments in order.

**Fix.** The adapter sorts the pairs of `MSET`, `MSETNX` and `MSETEX` by key, which changes nothing that a reader can see.

**Cost.** An `MSet` whose keys were not in order has another first key after the adapter's upgrade, so a repeat across that upgrade runs again.

**Open.** The order of a hash's or an entry's fields is visible, and the adapter can't tell a map from a slice, so it can't sort those. Nothing runs twice. A fingerprint that ignores their order is the fix left to try.

**Tests.** `TestCallsThatGoRedisChangesBetweenAttempts` and `TestOpenBugFieldsOfAMapInAnotherOrderGetIDReused`.
