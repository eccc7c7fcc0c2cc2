# N6: an ioredis block commits without its script

**Found by** the review of c65b260. In cluster mode, blocks got `NOSCRIPT` inside `EXEC` while their other commands ran.

**Cause.** ioredis sends a script's text once for each socket, and the adapter gave it the client in place of a socket.

**Fix.** A defined script always goes with its text. So do the scripts in pipelines and blocks of node-redis and redis-py.

**Cost.** The text crosses the network at each call. The log had it each time already. Tracking it for each connection would still fail after `SCRIPT FLUSH`.

**Test.** `TestRules`: "a block has the text of its script".
