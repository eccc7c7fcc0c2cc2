# A3: controllers on empty or old folders overwrote good ones

Found by a tester. Founding compared the terms of unrelated histories, and the loser's folder was overwritten. With every folder lost, intact nodes could never be used again.

**Fix.** A map is named by its era and version, folders are ranked by committed history, a replaced file is kept, and the map is rebuilt from the nodes when no folder has it.
[lost-folders.md](../lost-folders.md) has the design.

**Tests.** `TestOneGoodFolderCuresTheControllers`, `TestMapIsRebuiltFromTheNodes`, `TestWholeClusterStartsOnceOnEmptyFolders`, `TestFolderWhoseHistoryIsGivenUpIsCopiedFirst`.
