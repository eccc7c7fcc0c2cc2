# N34: an adapter's read from now skips entries of a failover

**The notes described below are gone.** The primary now [finds a stream's earlier end by its IDs](../waiter-order.md#two-limits) (`TestALateReadFromNowStartsWhereItsStreamEndedWhenItBegan`).

A read that is older than the notes of other IDs [is now refused](late-read-skips-an-entry.md), which closes this bug.

**Found by** a tester of the clients. An `XREAD BLOCK` with `$` that began while the primary was frozen missed an entry that was added seconds later.

**Cause.** The pin of [N20](N20.md) was retried until the new primary answered, and by then lay behind that entry.

**Fix.** After a pin that took 10 ms or more, the adapters send the original read once under `TALLOW PARK`, with the call's age and no time to wait, as the Go client does. A new primary answers that from its notes of where each stream ended. The gateway passes this one form on. An older gateway refuses it, and the read then goes on as before. A node now ends such a round before it starts, or it could return an entry of that very moment and skip the one before.

**Cost.** One more round trip after a slow pin.

**Test.** `TestAReadFromNowBeginsBeforeAFailover`.

The fix also caused [S16](S16.md).

## Readers that come late

The notes were taken only in a primary's first 5 s, so a reader that took longer to reach it still skipped an entry. Pinning `$` first can't help: the adapters do, but no node can answer before the failover ends.

**Fix.** A new primary notes each stream's end at its first `XADD`, whenever that comes. A late note counts for the readers that began before those 5 s were over.

Notes of every `XADD` were considered, and would cover any slow pin. But a busy stream would push the others out, and a read that is queued behind its client's own `XADD` would return that entry.

**Cost.** After a takeover, a lookup for each key of an `XADD` or script. The notes' 4 MiB stay until a later takeover.

**Test.** `TestAReadFromNowSkipsNoEntryLongAfterATakeover`.

**What remains.** A read starts from when it reaches a working primary, as on a plain server, if the node has noted about 30,000 other keys, if the stream was cold, if a second failover comes first, or if the read began after the new primary's first `XADD`.
The same holds if it began over 5 s after the takeover, or if the last primary added the entry before the read reached it. The three tests `TestOpenBugALateRead...` show three of these forms.
Two of them run in simulated time: on real processes, a second failover or a delay of 100 ms in the node would hide the bug.
