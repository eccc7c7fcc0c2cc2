# A long line of scripts for idle workers made requests time out

Found by the author of [exact waiters](script-or-zadd-passes-a-waiter.md), and by a tester of those (a model).

**How it showed.** Beside 32 workers, 20 connections each pipelined 100 scripts that pushed a job, and 197 were refused after 4 s. With one script on each of 1,000 connections, a `BLPOP` of 0.2 s was answered after 10 s, and a read of the list was refused.

**Cause.** The node kept a pipeline's first script, since its line moved, but the gateway timed the rest of that pipeline by itself. And a read, or a waiter whose time was over, joined the end of the line.

**Fix.** While a node keeps a stream's expired first request, the gateway ends none behind it that has not expired too (`driver/expiry.go`). In a partition with waiters, reads and timed-out waiters go first among the requests that wait for keys (`serve/locks.go`). None was then refused, and the slowest `BLPOP` took 0.3 s.

**Cost.** None was seen. The line is still slow, and slower the longer it is, since the node looks at all of it for each script. On a very busy machine, 2,000 connections took 54 s. 0.5.0 took 2 s there, and refused a fifth.

**Tests.** `TestStreamWaitsBehindAnExpiredWriteThatItsNodeKeeps` and `TestWaiterWhoseTimeIsOverDoesNotWaitForALineOfScripts`.
