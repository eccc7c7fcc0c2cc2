# L24: a delayed `SCRIPT LOAD` brought a flushed script back

**Found by** reading the fix of [L19](L19.md), and shown by a tester, with a proxy that holds a gateway's first copy back until after a `SCRIPT FLUSH`.

**Cause.** A gateway resent `SCRIPT LOAD` like a read.

**Fix.** The gateway shelves the script itself, under a request ID. It then sends `SCRIPT LOAD sha1 CACHES`, by which a node fills all caches from the shelf. After a flush that finds nothing.

**Cost.** A request ID for each load, and a second trip for a new script. A node of release 0.3 refuses that trip, so each node then asks the shelf at the first use.

**The rest.** A node's own frames to a shelf had no ID, nor had the text that a restricted gateway leaves to a node. Both now have one, the second as `SCRIPT LOAD text ONCE id`. A node that hears of a load asks the shelf before it caches the script, and drops the answer if its cache has been cleared meanwhile. That costs a read of the shelf by each node, for each new script.

**Tests.** `TestLateCopyOfALoadBringsNoFlushedScriptBack`, `TestNoLateCopyBringsAFlushedScriptBack` and `TestLateReplyOfAShelfBringsNoFlushedScriptBack`.
