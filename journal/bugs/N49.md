# N49: an adapted redis-py pipeline raised a plain error after its writes ran

**Found by** a tester's fuzzer, in cluster mode. That error came from the fuzzer's own removal of redis-py's reply callbacks. A developer then showed the same with a `KEYS` that lacks its pattern, and a `SCAN` whose cursor is no number.

**Cause.** A command without keys runs apart, by the library or as a walk. Only redis-py's own exceptions became its result. Any other, such as an `IndexError`, left the pipeline, and the outcomes of the earlier writes were lost.

**Fix.** Such an exception is that command's result. At first every exception was, which caused N54. A pipeline that raises then gives an `UnknownError` with its ID and each outcome. It costs nothing.

**What remains.** The adapter can't tell whether the library had sent such a command. So one that is unknown, or lacks its key, also fails the rest of its pipeline and gives that `UnknownError`, where bare redis-py goes on or sends nothing.

**Test.** `TestRules`: "a pipeline with a command that the library can't make sense of".
