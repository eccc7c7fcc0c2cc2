# N26: go-redis waits that leave a silent server keep their connections

**Found by** a test of the fix for [N15](N15.md). A client had as many waiters as its pool had connections, and its gateway paused for 13 s. Every `BLPOP` ended in doubt with a pool timeout, while the bare library simply went on waiting.

**Cause.** The adapter left the silent read to itself. That held its connection until its round ended, or for ever in an `XREAD BLOCK 0`, so the fence found the pool empty. The read could also still take a job.

**Fix.** Once a server is found silent, the adapter times out the pool's reads that have waited for it, and go-redis drops their connections. The library does not tell which connection a command has. Closing all that are taken would also break an idle `Conn`, which a deadline leaves alone.

**Cost.** The adapter reads one more private field of go-redis. Another slow command to the silent server times out with the waits.

**Test.** `TestAWaitThatLeavesASilentServerFreesItsConnection`.
