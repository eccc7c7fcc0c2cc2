# D87: an import could read an uneven collection in one page

**Found by** a tester. A list of 2,000 short elements and then 300 of 1 MiB took the importer to 930 MiB. Nothing was lost, and the nodes were not affected.

**Cause.** Pages went by the average element, which `MEMORY USAGE` takes from five samples. Hashes and streams had the same fault, and so had the keys that passed for small, of which 2,000 are read at once.

| option | why not |
| --- | --- |
| `SAMPLES 0` | It holds up the source for the whole of a large key, and a million short elements still hide 300 long ones |
| Shrink the pages after a long one | The first is the trouble |
| One element to a read | A board of 5 million would take as many round trips |
| A script that ends the page by its bytes | A source may forbid scripts, so there would be two ways to read |

**Fix.** The estimate now only suggests a size, and the limit is enforced as the reply arrives (`page.go`). A page that passes it is dropped, and asked for again with fewer elements, in proportion.
This page once said that go-redis cannot stream a reply. It can, with `RawWriteToCmd`, but then does not retry, so the importer does.

**What is left.** The source still builds the long reply once or a few times.

**Test.** `TestUnevenCollectionsAreReadInBoundedPages`. The test of the open bug counted long replies at the source, so it could not show this fix.
