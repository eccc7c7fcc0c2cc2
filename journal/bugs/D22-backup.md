# D22: backup and restore of large values passed the memory budget

**Found by** a tester. With 32 strings of 16 MiB and `--memory 256MiB`, a backup took a node to 1.7 times its budget, and a restore to three times.

**Cause.** Sixteen workers each sent, or asked for, a whole value at once, and a node held each several times over.

**Fix.**

- A restore sends a long string in pieces, and all workers together keep to a 32nd of the smallest node's memory. A larger hash value or list element goes alone.
- The snapshot writer frames a value as it goes, without a copy. Moves and audits gain from that too.
- A node's exports share a 16th of its memory. Each counts as its partition's size, up to the largest value. One that must wait is told so, and that does not use up `--patience`.

The same case now peaks at 233 MiB, which loading the values had already reached.

**Cost.** A node of 2 GiB exports four large partitions at a time, and one of 512 MiB or less only one.

**Tests.** `TestLongStringTravelsInPiecesWithinTheRoom`, `TestWriterKeepsNoCopyOfALargeValue`.
