# One client's timeout ended all clients' updates at a copy

**How it showed.** By reading, and then with all nodes paused for 2.5 s. A connection with only reads and `ONCE ZINCRBY` should have waited that out, and did so when alone. Beside another whose pipeline ended in a plain `SET`, it got `UNKNOWN` after 1.5 s, for its reads too.

**Cause.** A copy's updates share one stream, and giving up one request ends all behind it. So a pipeline that timed out ended the whole stream. A connection with unread input has that deadline too, so a backlog was enough.

**Fix.** The pipeline's own updates are answered with `UNKNOWN`, and its reads are handed back (`Copy.GiveUp`). The updates stay in the stream, where they run or time out with the rest. They have request IDs, so a retry counts once.
The price is that such an update gets `UNKNOWN` where the primary might have refused it.

**Test.** `TestCopies`, "end only the updates of a pipeline that times out".
