# An import failed its last count on hashes without fields

**How it showed.** Cutovers from Valkey 9.1 found one or two keys fewer in Tallow than at the source, and advised starting again. The next import then blamed `repl-backlog-size`.

**Cause.** Valkey 9.1's `COPY` of a hash whose fields have all just expired makes a hash with no field. Valkey keeps it, with the key's expiry, counts it in `DBSIZE`, and crashes on it when it makes a snapshot. Tallow can't hold such a key.

**Fix.** The import notes each hash that arrives without fields. It leaves those out of the count and the comparison, and fetches one again when a command names it, since it may still carry an expiry. A snapshot that breaks off has its own message, which names this cause.

**Test.** `TestFollowACopyOfAHashWhoseFieldsHaveAllExpired`.
