# A8: a full board could not be restored into an identical cluster

**Found by** a tester. The restore stopped half way with `OOM`, and the cluster then served no key.

**Cause and fix.** Nodes applied the clients' limit to each batch, but writes in flight take a board past that limit. Since 1f9671a the command judges instead,
by the memory of the backup's nodes, and before it closes the cluster. [backup.md](../backup.md#a-full-board) has the details.

**Test.** `TestFullBoardFitsItsTwinAndIsRefusedEarlyElsewhere`.
