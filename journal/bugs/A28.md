# A28: a rebuild of the map took empty folders for intact

Found by two testers, independently. Nodes started on unmounted disks, and their partitions rightly waited. The map was then rebuilt from the nodes, those partitions
served as empty under HEALTHY, and each real folder was overwritten as it returned.

**Cause.** Only the controllers knew that those folders had come empty, and a rebuild starts without their records. It took any folder that had noted a map for the node's own,
but a node on an empty folder notes one as soon as it is admitted.

**Fix.** The map now says when each node last started on another folder or a rolled-back one, and every folder saves the map that admits it. A folder that offers a map
from before its node's last admission is another one too. After a rebuild, a member of the
last real set that has so started, and has no entry, counts as empty. The map keeps that set until the partition serves again, so a second rebuild knows it too. The node's own folder has entries, and counts when it returns.

| tried first | what showed it wrong |
| --- | --- |
| Any member with no entry is empty | Three scenarios of the simulator stalled: a node that has just handed its copy on has none either |
| Only a member that had restarted | One seed of 25,000 stalled: a member of a cluster's first set may not have had an entry yet |
| Leaving out the first set | The tester's script lost its keys again, since that set serves from the start |
| Marking only a folder that holds nothing | A tester booted unmounted twice. The stray folders of the first time held their own earlier run, and one of them used up the only run that a rebuild keeps for the real folder |

[A38](A38.md) has since replaced these marks by a list in each folder.

**Left.** Two folders that are old rather than empty still pass for intact once the controllers' records are lost. That is A6.

**Test.** `TestRebuildDoesNotTakeEmptyFoldersForIntact`.
