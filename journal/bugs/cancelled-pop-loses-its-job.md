# A cancelled call lost its job in the Go client and the adapters

Found by a tester of the clients (a model).

**How it showed.** A worker popped 400 times under timeouts of a few milliseconds. A script through the Go client lost 51 to 89 jobs, and `LPOP` through the asyncio adapter 240.

**Cause.** A request ID makes a pop final, so whoever gives the ID must fetch the reply. The Go client did that for scripts only if a server's search of their text had marked them, which never happens in a client. The asyncio adapter did it only for pops that block, and the go-redis adapter for none.

**Fix.** The Go client resolves every script that may write, and waits for the outcome of a block across slots.
The asyncio and go-redis adapters finish a call whose pop or script may have run, under the same IDs, and still fence one that blocks. That keeps the order of a pipeline, which fences would have to restore. With node-redis, an abort signal no longer ends a write that is in doubt.

**Cost.** In an outage such a call outlasts its context, by `Options.Timeout` in the Go client and about 5 s in an adapter.

**What is left.** In a longer outage, or a second after `Close`, the call ends in doubt with an ID by which the element can be fetched. The change for node-redis has no test.

**Tests.** `TestPopThatWasSentOutlastsItsContext`, `TestPopAcrossSlotsDoesNotEndInDoubt`, `TestPopThatHasRunOutlastsItsContext`, and "a cancelled pop" in `TestRules`.
