# A stream's write ran behind a pop that never did

**Found by** the driver's simulator, whose check was then made to allow it.

**How it showed.** Twice in 8,000 seeds, a pop and a write were both in doubt, and only the write ran.

**Cause.** The driver fenced the pop's ID on a new connection. The old one's packets then arrived, and the pop got `IDREUSED`, which stops nothing.

**Fix.** The pops behind it are fenced first, from the last. Any other write is not sent until the pop has its reply. To fence those too would spoil the ID that `UnknownError` hands to their caller.

**Cost.** A commit for a write that follows a pop in a stream.

**Test.** `TestPopsInDoubtAreFencedFromTheLast`, and the simulator without the exemption.
