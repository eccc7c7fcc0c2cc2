# T31: a new cluster refused newer commands for a moment

**Found by** three tests of the import and the restore, on a crowded machine.

**How it showed.** Right after `tallow init`, `XLEN` and `SCRIPT` got "needs feature level 4, and the cluster is at 2".

**Cause.** A cluster of three copies was created at the oldest level, and raised by the next command. Partitions could serve before they had logged that.

**Fix.** The order that creates a cluster also raises its level, as it already did for five copies. [U27](U27.md) has the case of a controller that is absent then.

**Test.** `TestClusterIsCreatedAtItsMembersLevel`.
