# The test of every command's turns depended on processor time

Found by CI: a turn took 4.4 ms of the 4 allowed, on a busy machine.

**Cause.** The test read the thread's processor time, which grows with other programs' use of the caches and the memory.

**Fix.** It now runs in a build of its own (`internal/testing/workcount`), made with `go test -overlay`. There every call and every pass of a loop counts 10 ns, a copied byte 0.125 ns
and an allocated one 0.25 ns, on the core's thread alone. Coroutines pause by the same count. The bound went from 4 ms to 2; the longest turn counts 1.5.

| option | why not |
| --- | --- |
| The engine's own steps | The test is there to find work that takes no step |
| The processor's count of instructions | A virtual machine offers none |
| Coverage counters | They add up all goroutines, and miss copies |

**Is it as strict?** Each fault was put into the engine, and both tests were run. The figures are the forms of commands that failed.

| fault | by time | by count |
| --- | --- | --- |
| Sorting and other long computations on the core | 8 | 12, among them those 8 |
| A long element copied in one step | 0 | 14 |
| A long request decoded on the core | 7 | 38, among them those 7 |
| No pause while arguments are parsed | 0 | 2 |
| No step for a visited element, which other steps cover | 0 | 0 |

Pebble's own loops are not counted. The heap and the waits are checked as before.

## Work without calls or loops

A tester then put three faults in, and the count missed those made of look-ups in a map and of hashing: neither runs a counted call. The build now reads the sources' types, and also counts:

| what | price |
| --- | --- |
| A look-up in a map | 20 ns, or 100 ns above 4,096 entries, and its key's bytes |
| Bytes that are compared, searched, cleared or given a fast hash. A copy counts its items' size, not their number | 0.125 ns |
| Bytes handed to any other code that does not count, 64 at least | 2.5 ns |
| A call into Pebble | 1 µs |

| fault put into a handler | counted before | now |
| --- | --- | --- |
| A look-up in a large map for each argument | Passed | 11 ms |
| SHA-256 of each argument | Passed | 17 ms |
| SHA-256 of 5 MB | Passed | 13 ms |
| CRC-32 of 30 MB | Passed | 3.8 ms |
| Sorting the arguments | 10 ms | 11 ms |

All five now fail. The longest sound turn counts 1.9 ms.

`TestLongWorkOfEveryKindIsCounted` keeps fourteen such kinds of work counted. Cache misses in a slice still cost nothing beyond their loop's pass.

**Cost.** The first run builds the standard library again, about a minute.

Other tests of the engine had deadlines of 20 to 60 s, which are now five minutes and only end a hang. One that filled a disk until it had been refused for a second now counts a hundred refusals.
