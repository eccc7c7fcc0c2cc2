# N13: a redis-py pipeline hides its writes

**Found by** the review of c65b260. A `PUBLISH` failed behind an `INCR` that had run, and the pipeline raised a plain `ConnectionError`.

**Cause.** The error of a keyless command left the call at once, with the earlier results.

**Fix.** It is that command's result. A pipeline with a single error raises `UnknownError` whenever a fault cuts it short after a write, in go-redis and node-redis too.

**Test.** `TestRules`: "a pipeline that fails after a write".
