# A standby's replica takes its own old data for the source's

**Found by** the standby's simulator, which has left this fault out since.

**How it shows.** A node of a standby starts on a folder that has data from before `follow`, and a log and a map from after it. It applies the source's later entries to its own data, and counts as a holder of the instant.

**Cause.** Both clusters begin in epoch 1, so the data's position is in the pulled log too. A whole old folder is known by the last map that its log has noted, but the data names no map.

**Still open.** The data would have to name the cluster whose entries it was made from, which changes a stored format. That has not been tried.

**Test.** `TestOpenBugAStandbyTakesItsOwnOldDataForTheSources`.
