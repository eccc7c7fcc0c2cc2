# D33: a read error crashed a controller, or passed for damage

Found by a tester: a controller whose disk gave `EIO` at its start died of `SIGBUS`. A review then found that the same error could make it set an intact file aside.

**Cause.** bbolt maps its file, so a failed read arrives as a fault. While the file was loaded, every fault counted as damage, and bbolt itself reports a failed read of its first pages as an invalid file.
While the file was written afresh or saved to, nothing caught a fault.

**Fix.** The controller reads the file with `read(2)`, and bbolt parses a copy in memory. A failed read ends the start with that error and leaves the file alone, and only the bytes can show damage.
A fault while saving is an error too. bbolt now saves its list of free pages: without that it scans the file on another goroutine after a failure, where no fault can be caught.

**Cost.** One more page in each of the controllers' commits, and no more syncs.

**Tests.** `controller.TestFaultInTheMappedFileIsAnError`, `TestFileThatFailsToReadIsLeftAsItIs`.
