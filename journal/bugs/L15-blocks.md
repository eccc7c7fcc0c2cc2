# L15: scripts that can't reach their keys

**Found by** the review of c65b260.

## Undeclared keys in a block: fixed

**How it showed.** In a block across slots, a script outside the pivot got `ERR` for a key of its own slot that it had not declared, as those of job queues do.

**Cause.** A share may use only the keys that it has locked, and the coordinator knew only the declared ones.

**Fix.** From level 5 the vote names the key that it lacks, and the share votes again with that key locked too.

**Cost.** A round of votes for each such key, and one more to begin with: a client of release 0.3 could not read that vote, and only a later round shows that the client is newer.

**Test.** `TestAcrossSlots/undeclared_keys` in `internal/front/gateway`.

## A random first key: open

A script that declares no key is rehearsed to find its slot. The rehearsal draws other random numbers than the run, so the run wants another slot, and gets an error before it has changed anything.

The rehearsal's seed would have to travel with the command, and stay out of the fingerprint of a block under `ONCE`. That needs a new form of the command, and a gateway does not know the cluster's level. It was not built.

**Test.** `TestOpenBugKeylessScriptCannotUseARandomKey` in `internal/front/gateway`.
