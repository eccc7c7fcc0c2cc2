# T45: a rebuilt map was taken for a rollback

**Found by** a tester of the fix for [T36](T36.md). The nodes were killed, the controllers wiped, and all started again. A running backup, restore or `top` ended with "gone back to old folders". Nothing was lost, and a second run worked.

**Cause.** The command had seen the maps that marked the nodes down. No node had those, so the rebuilt history passed over them.

**Fix.** `admin.Client` notes the last version on which anything has relied: its first map's last change to a partition or a live node, that of its last order, and the highest that a node has reported. It adopts a higher map of another history if that contains this version, and has the same restore under way.

A rebuilt map forgets the earlier eras, so only the version can be compared. A first attempt asked for the era too, passed its unit test, and failed on real processes.

At first the whole first map counted, so a command that began while all nodes were down still ended that way. One that gives an order then still does, and rightly: the rebuilt map lacks that order.

**Test.** `TestClientFollowsARebuildThatLacksNothingItReliedOn`.
