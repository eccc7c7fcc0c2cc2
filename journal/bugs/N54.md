# N54: an adapted redis-py swallowed the exception of a signal handler

**Found by** a tester who read the fix of N49. A job's time limit, as in RQ, fired during a pipeline's `KEYS`. The pipeline returned the exception as a result, or raised `UnknownError` in its place.

**Cause.** That fix made every exception of a command without keys its result. The same mistake was older in two places: while connecting, and in the `PING` that checks a wait's server, which dropped the exception and waited on.

**Fix.** `is_interruption` decides in all three. The call's own errors are redis-py's, a credential provider's, and the `LookupError`, `TypeError` or `ValueError` of an argument or reply that makes no sense. Any other leaves the call as it is, with `request_id`. So does one of any kind whose traceback shows a signal handler.

**Cost.** Python does not mark an exception as a handler's, so that is known by the frame among its arguments. An exception of the caller's own kind from a caller's `redis_connect_func` or reply callback is taken for an interruption.

**Test.** `TestRedisPyEndsItsCalls`: the three scenes with a signal.
