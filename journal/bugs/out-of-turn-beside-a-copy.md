# A pipeline was refused behind a refusal that its client never saw

**How it showed.** With 12 copies of `TestCopies` on two cores, "keep a connection's order" failed once in 24 runs.
A `ZSCORE` and the seven commands after it got `TRYAGAIN an earlier request was refused`, although every earlier reply had been right. No answer was wrong, and it was never released.

**Cause.** The copy had no part in it. A pipelined block across slots sends its Decide in the connection's stream, with later commands behind it. If the Decide waits too long, the coordinator gives that attempt up and makes another.
The primary rightly refused the commands behind the first attempt, and the driver passed those refusals on. The block itself then succeeded. This was found by reading, and that one run was not traced.

**Fix.** Such a Decide leaves a placeholder in its stream. The refused commands wait behind it, and are sent again once the block has ended. They are given up only if the block fails (`keepPlaceOf` in `client/driver/place.go`).

**Test.** `TestPipelinedMatchesKeepTheirOrder` has a Decide given up, and now requires that a pipeline's first refusal is not for an earlier one.
