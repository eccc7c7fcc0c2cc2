# One fault during repairs stopped a partition for 5 to 9 s

**Found by** a black-box run with a short `--repair-after`, which shared four cores with another.

**Not traced.** 0cd3c24 passed 5 s in three runs of three, with 6.6, 5.1 and 5.1 s. 8e507fe did in none of three, with 2.2, 2.3 and 3.1 s. Only the last of each ran side by side. The machine was much busier during the release's other two.
Nothing was changed for it, so the cause may still be there.

The newer build took 15 to 28 s to be called whole again, against up to 12 s. Status now waits until replicas are [ready](readiness.md), which may be why.
