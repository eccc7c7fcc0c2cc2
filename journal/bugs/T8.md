# T8: `import --follow` stored another `SORT` result

**Found by** the review of c65b260.

**How it showed.** `SORT ... BY ... ALPHA LIMIT 0 2 STORE` with equal weights stored other members in Tallow than at the source. The import exited with 0.

**Cause.** Valkey sends its replicas the command, and orders ties otherwise than Tallow.

**Fix.** The result of a `SORT` or a geo search is fetched from the source, as a doubtful `COPY` already was. Doubt now spreads through every command that reads one key and writes another, and not only through `COPY` and `RENAME`.

**Cost.** A `DUMP` at the source for each such result.

**Tests.** `TestFollowStoresTheSourcesOwnSortResult`.
