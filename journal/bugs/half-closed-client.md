# A client that closed only its sending side lost most of its writes

**Found by** a reader of the journal, which listed it as a cost (a model).

**How it showed.** With no fault, a client sent 1,000 slow pairs of writes, closed its sending side and read on. Only 56 to 90 pairs ran.

**Cause.** Any hang-up counted as leaving, so whatever had not started 0.9 s after its arrival was dropped.

**Fix.** Such a client has not left while its replies keep leaving, since one that has closed both sides answers the first with a reset (`pipeline/presence.go`). All 1,000 pairs now run. Its pops are still cancelled, since it could close fully at any time and no packet would say so.

**Cost.** If a pipeline stands still just as its client leaves, an old write can start up to 0.25 s after the last reply.

**Test.** `TestOldWritesOfAHalfClosedClientRunWhileItsRepliesLeave`, and rule 2 in the pipeline's simulator.
