# E8: the documents were wrong, or disagreed

Found by a review.

| statement | now |
| --- | --- |
| The sample request IDs had a fixed date, and were refused when pasted | They take the present from the shell |
| No page defined a request ID | request-ids.md does |
| No page gave the Go client's import path | clients.md does |
| `IfVersion` was said to guard a block | It does (B2) |
| The deployment gave the gateway the secret, and used one authority | It has its own settings, and there are two |
| Nothing said that a dropped backup needs the controllers to rejoin | guarantees.md does |
| Pages differed on `OOM`, a full disk, a damaged log, the longest wait and when to restart the next node | They agree, and link to the page that has the rule |

Past runs went from the manual to the `*-runs.md` files here.

**Tests.** `TestGuidesMakeCertificatesThatStrictClientsAccept`, and the test that runs the examples of leaderboards.md.
