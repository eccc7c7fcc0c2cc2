# D52: an import through a gateway named no cause

Found by a tester. The guide's example gave the gateway's port as a seed, and the import failed with only `context deadline exceeded`.

**Cause.** The Go client needs nodes. Its `Dial` dropped the seeds' last error when the context ended.

**Fix.** `Dial` adds that error, the gateway says what it is, and the examples name a node's port.

**Test.** `TestClientThatIsSeededWithAGatewaySaysSo`.
