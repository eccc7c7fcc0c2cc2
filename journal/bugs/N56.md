# N56: a command that the library splits by slot raised a plain error after some parts ran

**Found by** a tester, without a fault. In cluster mode, `DEL a b` with `b` frozen deleted `a` and raised `FROZEN`, in redis-py and node-redis. The gateway replies `UNKNOWN` there.

**Cause.** The parts ran as a pipeline, which ends in `UnknownError` only if a fault cuts it short.

**Fix.** The adapters know that these parts are one command. Any error of one gives `UnknownError` if another has run. go-redis and ioredis split nothing, and refuse such a command with `CROSSSLOT`.

**Cost.** The part's own error is now the cause of an `UnknownError`, even if the other parts found nothing to delete.

**Test.** `TestRules`: "a command that the library splits, and that runs only in part", and "a command that the library does not split".
