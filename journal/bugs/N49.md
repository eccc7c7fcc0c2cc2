# N49: an adapted redis-py pipeline raised a plain error after its writes ran

**Found by** a tester's fuzzer, in cluster mode. That error came from the fuzzer's own removal of redis-py's reply callbacks. A developer then showed the same with a `KEYS` that lacks its pattern, and a `SCAN` whose cursor is no number.

**Cause.** A command without keys runs apart, by the library or as a walk. Only redis-py's own exceptions became its result. Any other, such as an `IndexError`, left the pipeline, and the outcomes of the earlier writes were lost.

**Fix.** Such an exception is that command's result. At first every exception was, which caused N54. A pipeline that raises then gives an `UnknownError` with its ID and each outcome. It costs nothing.

**The rest of its kind.** The adapter could not tell such an exception from an outage, so an invalid command still failed the rest of its pipeline, with a needless `UnknownError`. The go-redis adapter did the same for a bad cursor.
Now a command that the server's `COMMAND` table rejects is sent to a node, which says what is wrong with it. A walk's bad argument, and redis-py's "no way to dispatch", count as error replies too. None stops anything.

**Test.** `TestRules`: "an invalid command without keys stops nothing", "nor does it leave a pipeline in doubt".
