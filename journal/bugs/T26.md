# T26: an import as a limited user took a field's expiry for a write

**Found by** the tester of [T3](T3.md).

**How it showed.** An import from an idle Tallow, as a user with a key pattern, failed with `the source is being written to` if a field expired meanwhile.

**Cause.** It tried `WRITEVERSION` on a made-up key. That got `NOPERM`, so it asked `VERSION`, which rises as fields expire.

**Fix.** It tries the first real key.

**Cost.** None.

**Tests.** `TestImportFromATallow`.
