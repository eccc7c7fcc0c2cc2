# A torn write of a padded value passed for damage

Found by a tester of the log (a model).

**How it showed.** All nodes were killed during a write of a value that was spaces and a final newline. Each set its sound log aside, and all 100 writes since the last flush of the store were lost.

**Cause.** A start took a bad record for damaged if one changed bit or byte would explain its checksum ([F6](F6-log.md)). That assumed that the part which a tear leaves unwritten holds zeroes. Files are reused, so it can hold the same padding, and all replicas log the same bytes.

**Fix.** The guess is deleted. Since 0.4.0 no record is acknowledged before a copy in the ring vouches for it, so the log has evidence where it used to guess.

**Cost.** In a log that a crash of release 0.3 or older has left, a flipped bit in the very last write now passes for a tear. Its peers still have that write.

**Tests.** `TestTornWriteOverLikeBytesIsATear` tears at each sector. `TestFlippedBitInTheLastWriteIsNoTear` used to erase the copies first. It now leaves them, and requires a short write to be mended, and a long one to be mended or reported.
