# T14: an import missed writes to a Tallow, and shares of a restore undid each other

**Found by** the review of c65b260.

**How it showed.** An import from a Tallow under writes exited with 0, once without 168 increments. Shares that restored a running archive without `--until` each picked another instant, and each emptied the cluster again.

**Cause.** Writes were told by a counter in `INFO` that Tallow lacks. A restore of another source always started over.

**Fix.** The comparison notes every key's version, and counts again afterwards, as an export does ([T5](T5.md)). A share without `--until` refuses to replace a restore of another instant of its archive, and prints the `--until` that joins it. Joining by itself could pick up an old, abandoned instant.

**Cost.** One more scan of a source that is a Tallow.

**Tests.** `TestImportFromATallow`, `TestShareOfALaterInstantUndoesNoOther`.
