# Scripts and functions were judged pops by their text

Found by a tester of the clients (a model).

**How it showed.** Fifty clients each sent `FCALL` and left. A function that only popped lost all 50 jobs, since another function of its library added scores. One that only incremented ran none of 50 times, since another one popped.
A script with `XREADGROUP NOACK` or `SET ... GET` lost its data in the same way, and so did a block with a pop and `UNWATCH`. A script of `HGET`, `LPUSH` and `LTRIM` was dropped. A `GETSET` of an absent key took effect although its client got `UNKNOWN`.

**Cause.** A search for quoted words in the source said whether a call was a pop, and a function's source is its whole library. `UNWATCH` passed for a command that reaches beyond a lock. A null reply locked nothing, though `GETSET` had written.

**Fix.** [The run decides](../trials.md), and the search is gone. A hang-up cancels only a call with a pop among its commands. From level 7 a `GETSET` locks its key whatever it finds.

**Cost.** See that page. A `GETSET` of an absent key takes two entries.

**Tests.** `engine/conduct_test.go`, `serve/trials_test.go`, `TestHangUpCancelsOnlyTheFunctionsThatPop`, and four more ways to pop in `TestEachJobIsReceivedOrRemains`.
