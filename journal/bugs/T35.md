# T35: a followed import ended with other hash fields

**Found by** a tester, with no fault. After `HDEL` and `HSET` a key had lost its expiry, and after `HEXPIRE` an expired field was back. The import exited 0.

**Cause.** Valkey passes over a field that has expired but is not yet deleted, and still names it to its replicas. The importer holds such a field alive, so the command acted on it.

**First fix.** A hash command that named a due field put its key in doubt, as `COPY` does, unless it was an `HDEL` of due fields alone. That was taken for the source's own.
A second tester deleted an expired field together with one that had 400 ms left, and the key still lost its expiry.

**Fix.** Nothing in an `HDEL` says who sent it, so the importer no longer asks. A field that the source has passed over matters only by keeping the key alive.
A hash is marked once an `HDEL` or `HGETDEL` names a due field. From then on each is followed by `EXISTS` in the same batch, and the hash is fetched if Tallow has emptied it, or if it is renamed or copied.
Valkey's own deletion of the last field comes with a `DEL`, which ends the mark. Redis 8.8's does not: see [T44](T44.md). `HPERSIST` and `HPEXPIREAT` of a due field are fetched as before (`importer/recopy.go`).
The clock now only bounds which fields can have expired, and erring early costs a fetch.

**Rejected.** To fetch after every such `HDEL` would copy a large hash again for each field that expires. To ask for the length first would cost a round trip for each.

**Elsewhere.** `HSETEX KEEPTTL` of a hash's only, expired field comes as `HDEL` and `HSETEX`, and lost the key's expiry too. The same rule covers it.

**Cost.** One more command in the batch, and those fetches.

**Tests.** `TestFollowCommandsThatPassOverAnExpiredField`, `TestFollowAHashThatHasOnlyAnExpiredField`, and for the cost `TestFollowFetchesNoHashForTheSourcesOwnExpiries`.
