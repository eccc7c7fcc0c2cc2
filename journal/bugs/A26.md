# A26: `--dir=~/x` meant two folders

Found by a tester. Only the node's flag expanded `~`, so a controller made a folder named `~`, and a restart from elsewhere found no cluster.

**Fix.** Every path has one type, which expands `~/` and refuses other text that was meant for a shell.

**Tests.** `TestEveryPathIsLocal`, `TestSettingsAreReadAsMeant`.
