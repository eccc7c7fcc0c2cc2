# L64: an answer can come after a stock client has given up

**The mechanism is gone.** Every pipeline with a plain write has the 1.5 s again, and no request is tried for 30 s. See [the contract](../contract.md).

**Found by** a review of the promises. **Open.** Release 0.3 answered a plain write after 1.5 s without progress. The harm below is inferred from the code.

| wait | whose defaults it outlasts | why it stays |
| --- | --- | --- |
| 4 s, where [a resend would be recognised](../resends.md) | Jedis, and go-redis before 9.22 | 1.5 s gave patient clients errors ([V1](V1.md)) |
| 30 s, for a pipeline's first command in an overload at a gateway | Later go-redis too | Its refusal would become `UNKNOWN` ([D31](D31.md)) |

Such a client hangs up, and loses the pipeline's replies. If any write may have run, all those of its resend get `UNKNOWN`.
No fix was tried. Ending the second wait at 4 s for a client that names itself go-redis looks small.

**Tests.** `TestOpenBugSlowPipelineOutlastsAHastyClient`, `TestOpenBugInsistedRequestOutlastsItsClient`.
