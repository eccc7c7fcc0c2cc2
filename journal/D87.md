# D87: an import can read an uneven collection in one page

**Found by** a tester. It is open. A list of 2,000 short elements and then 300 of 1 MiB took the importer to 930 MiB. Nothing is lost, and the nodes are not affected.

**Cause.** Pages go by the average element, which `MEMORY USAGE` takes from five samples.

| option | why not |
| --- | --- |
| `SAMPLES 0` | It holds up the source for the whole of a large key, and a million short elements still hide 300 long ones |
| Shrink the pages after a long one | The first is the trouble |
| One element to a read | A board of 5 million would take as many round trips |

**Not tried.** Parsing the source's reply as it arrives, which go-redis does not offer.

**Test.** `TestOpenBugImportReadsAnUnevenListInOnePage`.
