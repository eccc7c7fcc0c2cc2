# A68: `recover` forced a loss that had grown since the dry run

**Found by** a tester. The dry run would go on from n3, which was in sync. The other two came back, took 5,000 writes without it and died again. One confirmed run then kept 100 of 5,100 keys.

**Cause.** The note of [A40](A40.md) named the sources and the missing nodes, and both were the same.

**Fix.** The note has the in-sync set too. If any of its members has left it, the run shows the loss and holds back.

**Test.** `TestLossHasGrownIfItsSourceHasLeftTheSet`.
