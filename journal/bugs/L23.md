# L23: a write that its client had given up ran later

**Found by** a tester of [S7](S7.md). With every node paused for 4 s, five clients of a gateway with a password sent `INCR`, and hung up after 0.3 s. All five ran when the nodes woke, so a resend would have counted twice.

**Cause.** A connection told a client that gives up from one that never waits by the age of its next reply. A command that waits for the users has no reply queued yet. Nor has one that waits for its script, which had the same fault in 0.3.

**Fix.** Both waits count as the client's.

**Cost.** None.

**Test.** `TestWriteHeldInDoubtIsDroppedIfItsClientGivesUp`, `TestPipelineThatWaitsForItsScriptIsDroppedIfItsClientGivesUp`.
