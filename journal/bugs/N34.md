# N34: an adapter's read from now skips entries of a failover

**Found by** a tester of the clients. An `XREAD BLOCK` with `$` that began while the primary was frozen missed an entry that was added seconds later.

**Cause.** The pin of [N20](N20.md) was retried until the new primary answered, and by then lay behind that entry.

**Fix.** After a pin that took 10 ms or more, the adapters send the original read once under `TALLOW PARK`, with the call's age and no time to wait, as the Go client does. A new primary answers that from its notes of where each stream ended. The gateway passes this one form on. An older gateway refuses it, and the read then goes on as before. A node now ends such a round before it starts, or it could return an entry of that very moment and skip the one before.

**Cost.** One more round trip after a slow pin. As for the Go client, the notes cover only streams that are added to in a primary's first 5 s.

**Test.** `TestAReadFromNowBeginsBeforeAFailover`.

**Still open.** A reader that takes longer than those 5 s to reach the new primary skips what is first added after them. `TestOpenBugAReadFromNowSkipsAnEntryLongAfterATakeover` shows it with the adapters' request. The fix also caused [S16](S16.md).
