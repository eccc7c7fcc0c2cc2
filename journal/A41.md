# A41: a pop was given up with the write before it

Found by a tester.

**How it showed.** With no fault, gateway pipelines of `INCR` and `LPOP` lost popped jobs beside a command that ran for 10 s.

**Cause.** The client awaited a pop beyond its timeout, but not the `INCR` before it. Giving that up abandoned the rest of the stream, pop and all.

**Fix.** One function says which requests outlast their timeout (`isAwaited` in `client/expiry.go`), and a stream gives up nothing before such a request.
Once a write has its reply, those in doubt before it get another round, which fetches theirs. A pop in flight is not abandoned when another request's context ends.
One that can't be sent again, as without a request ID, is awaited at a former primary.

**Rejected.** Resending only the pop: it might then run for the first time, behind a write that was given up.

**Still open** (`TestOpenBugPopInDoubtEndsWithTheContextOfTheWriteBeforeIt`). That also holds if the caller ends the context of an earlier request. Should the pop's attempt then end in doubt, the caller gets `ErrUnknown` with the ID, and must ask for itself.
The gateway has one context for a connection, and is not affected.

**Cost.** A request before a pop can outlast the timeout as the pop does.

**Tests.** `TestPopOutlastsTheWriteBeforeIt`, `TestPopOutlastsTheContextOfTheWriteBeforeIt`, `TestPopWithoutAnIDIsAwaitedAtAFormerPrimary`.
