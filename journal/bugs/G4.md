# G4: one of the node's `Long` or `Huge` tests failed once

**Found by** a run whose output was not kept, so which test failed is unknown. [G4-repair.md](G4-repair.md) has the row's other half.

**Reproduced,** or at least one such failure. In 19 runs of those tests at load averages of 250 to 880 on 32 cores, `TestHugeCommandsSetOffNoFailover` failed once, and no other did.
Its 32 MiB `SET` got `MOVED`. The controllers had replaced the primary because its backups stopped hearing from it, which took 19 ms. No answer was wrong.

**Cause.** Execution traces of five failures in 75 runs were taken, and the three that were read showed the same. The core copied the 32 MiB into the log's buffer in one go, which took 190 to 280 ms, since the pages were fresh.
Go can't interrupt a copy. So the collector could not end its cycle, and no sign of life left for longer than `--silence`.

**Guessed wrong.** That the machine had starved the node, and that only the test could change. The failures came at load averages under 30 too.

**Fix.** Long payloads are copied in pieces of 256 KiB (`buffers.Append`), into the log, frames and the buffers of connections. In 150 runs, six at a time, no primary fell silent.
One handed over because a sync took half a second on the disk that all of them shared.

**Test.** `TestHugeCommandsSetOffNoFailover`, unchanged.

**A limit of that test.** With the timer turned off it still passed twice on the swamped machine, where nodes are more patient with each other. `TestSignsOfLifeDoNotWaitForATurnToEnd` is the direct check.
