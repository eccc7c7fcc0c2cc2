# L7, the replicas' part: a healthy third disk lacked an acknowledged write

**Found by** the review of c65b260. With the controllers down, a primary and its partner died under load, and came back rolled back with their marks. The last write was lost under `HEALTHY`, although the third replica had run all along.

**Cause.** A commit waited only for one backup, and the other got its entries up to 20 ms later.

**Fix.** A commit waits for every backup that keeps pace (`replica/stragglers.go`). [whole-set.md](../whole-set.md) has the options, the cost and the tests.

Peers also [remember each other's marks](../whole-set.md#the-witness), which covers a third that is slow, or any other peer that runs on.

**Open.** The same with no such peer, and copies of a cut-off pair with the same hardware IDs. That page says why.
