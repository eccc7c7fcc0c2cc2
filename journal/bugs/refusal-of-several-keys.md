# A cheap refusal held back only its first key's partition

**How it showed.** By reading. Behind a refusal for overload in one partition, the next commands to that slot are refused by their name and first key alone. That included `ONCE id MSET a 1 b 2` and `MGET a b`.
At a gateway, a later write to `b` could then run ahead of the retry, against rule 4 of the [contract](../../docs/guarantees.md#without-a-request-id). A node replied `TRYAGAIN` in place of `CROSSSLOT`.

**Fix.** Only a command of one key is refused unparsed (`conn/dispatch.go`). Any other takes the usual path, on which a refusal across slots holds back everything.

**Test.** `TestACommandOfSeveralKeysJoinsNoRunOfRefusals`, at a node. The wrong order at a gateway was not reproduced.
