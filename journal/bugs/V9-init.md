# V9: with lost controllers' folders, commands advised `tallow init`

**Found by** the review of c65b260.

**Cause.** `locate`, `move`, `copies` and `backup` took a map without partitions for a new cluster, even while the controllers waited to rebuild it.

**Fix.** They pass on what the controllers wait for. Before any node has called, the two cases look alike, so the message names both. It costs nothing.

**Test.** `TestControllersThatLostTheirFoldersAdviseNoInit`.
