# An XREADGROUP kept its pipeline waiting through an outage

**Found by** a tester who checked records of requests against the promises (a model).

**How it showed.** At a gateway, `XREADGROUP` and `INCR` were answered only after a stall of 8 s. A stock client has sent the `INCR` again by then.

**Cause.** The read was awaited like a lone pop, and the gateway had not parsed the write behind it.

**Fix.** With input behind it, the read gets `UNKNOWN` at the pipeline's timeout, and that input is refused. What it may have read stays pending.

**Cost.** None.

**Test.** `TestReadOfAGroupTimesOutWithThePlainWriteBehindIt`.
