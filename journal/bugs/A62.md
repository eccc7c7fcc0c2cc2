# A62: a write passed a long read under a request ID

Found by a tester.

**How it showed.** A `Stream` in pieces sent `ONCE id LRANGE` of 40 MB and then `DEL`. The `DEL` ran during the read, the primary was killed, and the list was gone unread.

**Cause.** The client took any request with an ID for one whose reply is stored, and can be resumed. But a read that is too long to store is streamed, and its retry is refused.

**Fix.** Writes wait for the end of any request in pieces that changes nothing (`gather` in `client/long.go`).

**Test.** `TestWriteWaitsForTheEndOfAReadUnderARequestID`.
