# N12: a message passes its write, and a write passes an XREAD

**Found by** the review of c65b260. Both happened with no fault: the first in the Node adapters' cluster mode, the second on a Go `Stream`.

**Cause.** Node left keyless commands to the library at once. The Go client ran an `XREAD` of several slots like a blocking command, on a goroutine of its own.

**Fix.** In Node a keyless command waits for the earlier ones of its pipeline, and the later ones for it. In the Go client such a read holds its place in the stream, as a block across slots does.

**Cost.** In cluster mode a Node `PUBLISH` now shares its node's connection with the commands that have keys, and so waits behind a blocking pop there.

**Test.** `TestRules`: "a message waits for the write before it", "a write waits for a read of several slots".
