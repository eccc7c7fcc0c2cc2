# A41: a pop was given up with the write before it

Found by a tester.

**How it showed.** With no fault, gateway pipelines of `INCR` and `LPOP` lost popped jobs beside a command that ran for 10 s.
A pop in doubt also got `UNKNOWN` if an earlier request of its stream was cancelled, or was in doubt and then got `OOM`.

**Cause.** Giving up one request abandoned the rest of the stream, pop and all. The pop can't just be sent again: it might then run for the first time, behind a write that was given up.

**Fix.** A stream gives up nothing for its time before a request that outlasts its timeout (`isAwaited` in `client/expiry.go`). A pop in flight is not abandoned when another request's context ends.

A pop in doubt that can't be sent again, or gets `OOM` itself, is settled (`client/settle.go`). The client sends `EXISTS` under the pop's request ID, and the log decides:

| answer | meaning | the caller gets |
| --- | --- | --- |
| `IDREUSED` | The pop has run, so sending it again only fetches its reply | That reply |
| A number | The ID is taken, and a copy of the pop that arrives later gets `IDREUSED` | `UNKNOWN`, as after any doubtful attempt, but nothing has been removed |

A caller's own ID must stay usable, so it is only looked up, in a block whose watch never holds. If the pop has not run by then, the caller gets `UNKNOWN` and retries under that ID.

**Rejected.** A fetch-only request in the nodes. It would change what an entry does, and so need a feature level, for nothing that the ID table does not give already.

**Cost.** A request before a pop can outlast the timeout as the pop does. Settling takes one or two entries in the log, and the stream's requests to that partition are refused meanwhile.

**Tests.** `client/settle_test.go`, `TestPopOutlastsTheWriteBeforeIt`, `TestPopOutlastsTheContextOfTheWriteBeforeIt`, `TestPopWithoutAnIDIsAwaitedAtAFormerPrimary`.
