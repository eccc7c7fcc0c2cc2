# D67: sound imports that exited 1

**Found by** a tester. Each failed loudly, and lost nothing.

| case | cause | fix |
| --- | --- | --- |
| An element of 26 to 32 MiB got `OOM` on a node of 512 MiB | It was sent in a block, which takes twice its size in the buffers | The block writes it empty, and a plain command fills it in |
| A key that expired at a replica's primary passed for a write | Expiry reaches a replica as a deletion | The primary's counters are used, where it can be asked |
| A first import beside keys of Tallow's own asked for `--allow-extra` if a copied key had expired | Counts can't tell that key from one that the source deleted | None. The manual now says so |

**Tests.** `TestImportOfTheLongestElementsIntoASmallNode`, `TestExpiryAtAReplicasPrimaryIsNoWrite`.
