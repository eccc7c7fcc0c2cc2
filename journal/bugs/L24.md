# L24: a delayed `SCRIPT LOAD` brings a flushed script back (open)

**Found by** reading the fix of [L19](L19.md), and shown by a tester, with a proxy that holds a gateway's first copy back until after a `SCRIPT FLUSH`.

**Cause.** A gateway resends `SCRIPT LOAD` like a read.

**Left to try.** The gateway could shelve the script itself, under a request ID. The nodes' caches would then have to be filled from the shelf, and not from the message.

**Test.** `TestOpenBugDelayedLoadBringsAFlushedScriptBack`.
