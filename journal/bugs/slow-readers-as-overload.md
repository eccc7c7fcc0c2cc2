# Slow readers kept a partition overloaded

**How it showed.** 100 clients each pipelined 50 pages of a board, and read at 100 KB a second. Another client's 20,000 plain updates then took 33 s, or over 300 s, in place of 1 to 3. Release 0.4.0 took 6.6 s against 4.0 on the same crowded cores.

**Cause.** About 4,200 pages waited for their own clients to read, and counted as the partition's queue. That queue was long, so each tick prolonged the overload. Plain reads are now delayed where they used to be shed, so nothing shortened it.
Every other plain command was pushed back for 0.5 s, one after another.

**Fix.** A flow that waits for its own client is no load, like one that waits for a lock. It still counts if it waits for buffers that are short for everyone.

A first fix counted such requests once a tick, and the updates still took 19 s. The likely reason is that pages which arrived between two ticks passed for load. So the count is now exact.

**Test.** `serve.TestSlowReadersAreNoOverload`. On real processes, an overload that was set by hand among the readers ended within 1.3 s.

**What is left.** On eight cores with a load average of 55 to 120, the scene kept within five times the updates' own time in six runs of nine. The others took 5, 9 and 15 s, the last with 605 errors.
The first two were traced, and had no overload: the readers' sockets drained together, and the writer took turns with 100 flows that had real work. With less load, at a7c88a7a, eight runs of eight took 0.3 to 0.9 s, against 0.2 to 0.7 alone, with no errors.
