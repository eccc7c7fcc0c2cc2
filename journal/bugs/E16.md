# E16: after the upgrade, controllers with `--dir=~/c1` started empty

**Found by** a tester. In 0.1.0 that meant a folder named `~` ([A26](A26.md)), and now it means the home folder. Nodes of 0.1.0 save no map, so the controllers could not rebuild theirs either. Nothing was lost.

**Fix.** A path that starts with `~/` is refused if it also exists as written, and the changelog's checklist names the case.

**Test.** `TestFolderNamedTildeIsNotPassedOver`.
