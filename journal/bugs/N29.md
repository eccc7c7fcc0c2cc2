# N29: a refused login hides a write's doubt

**Found by** a tester of the clients. After a restart of the whole cluster, redis-py calls that had run ended in a plain `ClusterDownError`, which says that nothing has changed.

**Cause.** A server that does not know its users yet refuses the login with `CLUSTERDOWN`. redis-py raises that as it connects, where the adapter caught only errors of the network.

**Fix.** Any error before a round is sent goes to the judge, as not sent. An outage is retried. Anything else, such as a credential provider's exception, ends the call, with `UnknownError` if an earlier attempt may have run. A health check, or the reconnection of a pinned connection, comes before the round counts as sent. The same scene showed that the go-redis adapter took an unforeseen reply to `AUTH` for the command's own answer, so it now marks those.

**Cost.** None.

**Test.** `TestRules`: "a login that is refused at the repeat" and "a password that is wrong at the repeat".
