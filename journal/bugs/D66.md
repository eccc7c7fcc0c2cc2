# D66: a rebuild in the middle of an upgrade took intact nodes for empty

**Found by** a tester. With new controllers over nodes that older ones had admitted, a rebuild of the map stopped every partition until `tallow recover`. Nothing was lost.

**Cause.** [A38](A38.md) has the map list whose writes each folder holds. A map from before that lists nothing, which counted as holding nothing.

**Fix.** A running process holds its own writes, and a folder holds those of the process that saved its map. Both are true of any map.

**Left.** A node that also restarts under the old build sends no such list, and counts as empty. Release 0.1.0 saves no map, and is not affected.

**Test.** `TestRebuildFromAMapThatListsNoFoldersTakesNoIntactNodeForEmpty`.
