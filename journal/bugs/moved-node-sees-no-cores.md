# A node that was moved to other cores saw none

**Found by** a tester of [pinned threads](../pinned-threads.md) (a model). No release has it in this form.

**How it showed.** Three nodes started on cores 24 to 31, and `taskset --all-tasks` moved them to 0 to 7. At 60,000 operations a second the primary's main thread was saturated, and it never started a socket thread, although over four of its cores were idle.

**Cause.** The scheduler read the idle time of the cores that the process had at its start, less those that it had lost since. After such a move that left none. Release 0.5.0 went on reading the old cores.

**Fix.** Each period reads the cores that are allowed then. The same nodes started two socket threads.

**Left.** A node uses no more cores than it started with. The idle time that it reports to the controllers is still that of its first cores.

**Test.** `TestPinsKeepThreadsToALayoutAndToTheOperatorsCores`.
