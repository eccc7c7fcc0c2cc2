# A script's undeclared key was part of its block's request ID

**Found by** a tester of blocks, and one that checked a record of clients' requests (both models).

**How it showed.** A block under `ONCE` had a script or function that declares no key. It was sent again, unchanged, after a second had passed, a library had been replaced, or `SCRIPT FLUSH`.

| the block | its retry |
| --- | --- |
| `ONCE id PUBLISH`, the script, and `INCRBY` | Ran again |
| Any other, at a gateway | Got `IDREUSED`, as it did with another `KEEP` if the script drew a random number |
| A match | Got `UNKNOWN ... IDEXPIRED` for good |
| Any, at a node | Got `EXECABORT` once the script used another slot |

**Cause.** A node or gateway rehearses such a script, and routes it by the first key that it uses. Everything after that took the key for a declared one: the ID's scope, its fingerprint, its set of keys, and the dealing of commands to the slots that hold a match's replies.

**Fix.** An ID goes by the commands as they were sent (`command.AsSent`).

- From level 7 the fingerprint leaves such keys and seeds out. A record of an earlier level also matches the old fingerprint. A step carries both, in a field of which release 0.5 reads only the start, so a coordinator needs no level.
- A block whose scope would be such a key gets `ERR`. Scoping it by its first declared key was the other choice, but during an upgrade an old and a new gateway would then have looked in different slots.
- A node takes a script that would leave its block's slot, and refuses the block at `EXEC`.
- Both refusals come after the ID has been looked up, so a block that has run keeps its reply.

**Cost.** A block under an ID must name a key before any such script. One with such a script stores a third record.

**Tests.** `TestUndeclaredKeysAreNoPartOfARequest`, `TestAnUndeclaredKeyScopesOnlyIDsThatHaveRun`, `TestAnUndeclaredKeyScopesNoID`, `TestRetryOutlastsTheUndeclaredKeysOfItsBlock` and `TestRetriesAfterAllButTheRequestHasChanged`.
