# L15: scripts that can't reach their keys

**Found by** the review of c65b260.

## Undeclared keys in a block: fixed

**How it showed.** In a block across slots, a script outside the pivot got `ERR` for a key of its own slot that it had not declared, as those of job queues do.

**Cause.** A share may use only the keys that it has locked, and the coordinator knew only the declared ones.

**Fix.** From level 5 the vote names the key that it lacks, and the share votes again with that key locked too.

**Cost.** A round of votes for each such key, and one more to begin with: a client of release 0.3 could not read that vote, and only a later round shows that the client is newer.

**Test.** `TestAcrossSlots/undeclared_keys` in `internal/front/gateway`.

## A random first key: fixed

**Cause.** A script that declares no key is rehearsed to find its slot. The rehearsal drew other random numbers than the run, so the run wanted another slot: 30 of 32 calls failed.

**Fix.** From level 5, a rehearsal that draws before its first key passes its seed on with the command, as `AT:seed`. A gateway asks a node for the level when it first needs to. In a block under `ONCE` the seed comes from the request ID, so a retry has the same keys and fingerprint.

A node can only redirect its client, and the next node would draw anew and redirect again. Drawing until the key is local would never reach some keys. So the node leaves its seed with the key's primary, for the next such call there.

**Cost.** One frame between nodes for each redirected call of such a script.

**What remains.** A first key that is named after `TIME` can still change between the rehearsal and the run ([L61](L61.md)).

**Test.** `TestKeylessScriptPicksItsKeyAtRandom` in `internal/testing/queues`.
