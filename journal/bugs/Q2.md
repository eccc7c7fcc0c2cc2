# Q2: an element that was popped for a client that has hung up can be lost

**Open.** A client without a request ID hangs up while its blocking pop commits. The node or gateway then pushes the element back, by an ordinary write that only it knows of.
A node tries once, and a gateway for five minutes. The element is lost if the write is refused, as by a primary that has been deposed meanwhile, or if that process dies first.

**Why a retry is not enough.** A deposed primary does not learn whether the pop has committed. That needs a stored reply, which is what `ONCE` gives. `BLMOVE` is safe too.

**Test.** `TestOpenBugADeposedPrimaryCannotPutAnElementBack`.
