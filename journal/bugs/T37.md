# T37: a restore into the start of a gap gave no warning

**Found by** a tester. With `--until` 3 s into a gap of 12 s, an earlier write was missing without a word.

**Cause.** `findCut` measured only the distance to the instant before.

**Fix.** It measures between the instants on both sides. That costs a second search of the headers.

**Test.** `TestSecondArchiverIsFencedAndTheLagOfADeadOneShows`.
