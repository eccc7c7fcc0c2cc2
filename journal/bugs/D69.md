# D69: restoring a long stored reply took a node to six times its memory

**Found by** a tester. A backup held the reply of a pop of 110 MiB under `ONCE`. Restored into nodes of 256 MiB, it was one entry, and took them to 1,615 MiB.

**Fix.** The restore replaces a reply of over a 32nd of the smallest node's memory with `DROPPED`. The ID is kept, so the write still runs once.

**Cost.** A client that retries such a write after a restore, within the ID's retention, does not get its reply. Sending it in pieces would need a new kind of entry.

**Test.** `TestRestoreLeavesOutAStoredReplyThatItsNodesCannotHold`.
