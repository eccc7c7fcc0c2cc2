# A43: a write ran behind a read whose context had ended

Found by a tester.

**How it showed.** A `Stream` of the Go client sent `GET` and `DEL`. The read's context ended, and the key was deleted.

**Cause.** A timeout ended the rest of the stream, but a context ended only its own request. A long read that its node had dropped likewise ended by itself, with `ERR`.

**Fix.** Every way of giving up goes through `giveUp` (`client/order.go`). A request that is submitted while one before it is still failing fails too. A dropped read is sent again.

**Cost.** None while requests succeed.

**Tests.** `TestStreamEndsWithAReadWhoseContextEnds`, `TestReadThatItsNodeDropsIsRepeatedBeforeTheWriteBehindIt`.
