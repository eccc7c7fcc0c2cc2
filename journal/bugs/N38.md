# N38: an adapter needs the right to `EXISTS`

**Found by** reading the adapters. A block that started without a key failed for a user who lacked it.

**Cause.** An `EXISTS` carries such a block's ID, and also the fence that settles a pop in doubt.

**Fix.** Any user may send `EXISTS` of one of its own keys under `ONCE`. That grants nothing new, since the Go client's protocol is open to all and allows the same. Leaving the opener out would not do: only `PUBLISH` may lead a block with an ID, and not on release 0.3.0.

**Cost.** None.

**Test.** `TestRules`: "a user who may not send EXISTS".
