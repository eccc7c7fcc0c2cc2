# N3: a script runs twice after one stall

**Found by** the review of c65b260. An `EVALSHA` was held up in the network. Its repeat got `NOSCRIPT`, the library sent `EVAL` under a new ID, and the first attempt then ran too.

**Cause.** go-redis and ioredis found `NOSCRIPT` inside the `UnknownError`.

**Fix.** An adapter reports `NOSCRIPT` after a doubtful attempt only once a fence has used up the ID. An `UnknownError` no longer shows its cause to the library: in Go it unwraps only to a context's error, and in Node its text lacks that code.

**Test.** `TestRules`: "a script whose first attempt comes late", "a script that is reported missing never runs".
