# A small node came within 3 MiB of its memory

**How it showed.** `TestSortedSetsThatDoNotFitTogetherTakeTurns` peaked at 152 to 157 MiB of its 160, and each new feature brought it closer.

**Cause.** The budget set aside 32 MiB for the executable. Its code and constants have grown to 52 MiB, and how much of that is mapped is the kernel's choice: 35 MiB of a copied file, and 49 of one that the linker had just written.

**Fix.** The budget sets aside 56 MiB, or a third of a small node's, and takes the difference from the heap and the store. The largest board stays as it was. Lowering only the heap's limit changed nothing, since two boards already pass it.

**Result.** That test peaks at 149 to 153 MiB. The rest is the boards, which a node of this size must hold since earlier releases did.

**Cost.** Near 168 MiB, boards in use may take 94% of the cache, where they took 75%. The change has no test of its own.

## What varies

At loads of 30 to 350 on 32 cores, five runs of that test peaked at 149 to 152 MiB. Of that, 50 are the executable, which can't map more than its 52. Two boards take 55 to 57, and the fullest node has 10 more in the C heap, where Pebble's cache is. Only what is allocated during a collection varies, by about 7.

Unmapping the executable after the start was tried. It saved 2 or 3 MiB, since the kernel maps it again in large pieces. To leave the executable out of the test would either keep the same margin or allow more, so the test is unchanged.
