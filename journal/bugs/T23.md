# T23: a restore that lacked room for its scripts could not be finished

**Found by** the tester of [T9](T9.md).

**How it showed.** The cluster's own loaded scripts left no room for the backup's. The restore left the cluster closed and advised `SCRIPT FLUSH`, which a closed cluster refused. The only way on was to abandon all that had been restored.

**Cause.** T9's fix loads scripts before it opens the cluster, and let only that through.

**Fix.** A closed cluster also takes `SCRIPT FLUSH`.

**Cost.** None.

**Tests.** `TestRestoreDoesNotOpenWithoutItsScripts`.
