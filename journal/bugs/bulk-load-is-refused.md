# A bulk load is refused in a short stall

**Found by** a tester of the fixes to order (a model). It is open, and came with the fix of [a hidden hang-up](hang-up-behind-a-full-socket.md).

**How it showed.** A client streamed 80 MB of plain `SET`s to a gateway while the backups were paused for 1.1 s. All but the first 50 were refused. Release 0.5.0 ran them all.
With no fault, 24 clients streamed slow scripts to a gateway. Ten were refused within 5 s, although the queue moved, and none by 0.5.0. The gateway grew to 816 MiB, against 262. A `BLPOP` with 80 MB behind it is refused too.
Pipelines of 10 MB passed, 16 at a time. No refused write runs.

**Cause.** Such a client fills all that may be read ahead, so only a reply can show that it is there. After 0.9 s without one it counts as gone. That keeps the rule for hang-ups, and breaks the one that overload pushes back before it refuses.

**What would fix it.** Its old writes could be held, and not cancelled, until the reply of a logged one is a sign or the timeout comes. A gateway's lease is for a whole link, so it would have to withdraw them and send them again. And a connection with nothing in the log would still get no sign.

**What is fixed.** The first refusal blamed something else: `CLUSTERDOWN the partition has no working primary`, `CLUSTERDOWN the gateway cannot use the cluster`, or an earlier refusal that had never been. A command that is cancelled for a hidden client now gets `TRYAGAIN too much input is waiting`. One in doubt keeps its `UNKNOWN`. At a gateway, the first refusal of a stream of writes can still blame an earlier one. The likely cause is that the driver gives up what follows a cancelled write, which then commits after all.

**Test.** `TestOpenBugBulkLoadIsRefusedInAShortStall`, and `TestWriteThatIsGivenUpForAHiddenClientSaysSo`.
Three tests of reading ahead met this bug when their process was paused for a second. They now send their bulk only once their first write has run.
