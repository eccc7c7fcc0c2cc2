# M22: a waiter went round in redirects, and lost its place

Found by a tester.

**How it showed.** After a failover, a `BLPOP` at the gateway got `MOVED` 3,266 times in 6 s. A later waiter got its job.

**Cause.** A round left it to an `EXISTS` to correct the route, and a backup may answer that without a redirect.

**Fix.** A round that is redirected corrects the route itself (`followRedirect`). That covers stream reads and waits across slots too.

**Cost.** None.

**Tests.** `TestWaiterFollowsARedirectThatNoReadWouldGet`.
