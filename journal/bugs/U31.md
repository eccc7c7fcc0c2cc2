# U31: `SCRIPT FLUSH` at a node ended in doubt when commits were slow

Found by `TestRestoreDoesNotOpenWithoutItsScripts`, in CI at a load average of 400. A healthy cluster answered `UNKNOWN`.

**Cause.** A node cleared the 32 shelves four at a time, mostly over new links, so eight rounds of dials and commits had to fit in 3 s. It also gave up each attempt after a second, and asked the same primary afresh.

**Fix.** One flush at a time asks all the shelves at once. An attempt on a new link lasts until the map names another primary.
With nodes that were stopped for 300 ms after each 20 ms, 2 flushes of 10 succeeded before, 9 with the first change, and 10 with both.

**Cost.** Up to 28 more links for a moment.

**Test.** `TestFlushAtANodeWaitsForOnlyOneRoundOfCommits`. The second change has none, since it shows only between two timeouts.
