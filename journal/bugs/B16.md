# A trimmed list was refused for its size

Found by a tester: `LINSERT` into a list of 1 KB got `OOM`.

**Cause.** `LTRIM` does not read what it removes, so a list's bytes are an estimate. The primary refused commands by it.

**Fix.** No limit on memory uses that estimate any more ([call-limits.md](../call-limits.md)), and nor does the choice to stream a range ([B22](B22.md)).
It still guides the room that is set aside for a reply, and the disk space that a rewrite of the list must find.

**Test.** `TestChangesInTheMiddleOfAListAreNeverRefusedForItsSize`.
