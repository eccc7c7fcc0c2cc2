# N7: go-redis reports an error for a spelled block that has run

**Found by** the review of c65b260. `multi` and `exec` as commands of a plain pipeline committed, and `exec` then failed to parse.

**Cause.** The adapter rebuilt the reply with the server's inner array header in place of RESP's.

**Fix.** It writes RESP's. Such a block also fails now if a `WATCH` before it in the pipeline has failed, where it used to run unguarded.

**Test.** `TestHooks`: "a block that is spelled out in a pipeline".
