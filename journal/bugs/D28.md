# D28: a node with a hung disk hears of no map after an election

**Found by** a tester, in the fix for a [fork of the map](G3.md), which began an era with each leader of the controllers. A node saves the map of a new era before it acts on it.
So when a hung disk held both the controllers' leader and a node, the node never learned that it was deposed. It went on claiming its slots, and redis-py wrote nothing for the whole hang.

**Fix.** Eras are those of foundings again. A leader has one command in flight at most, so its folder can be only one version ahead of what it committed, and the next leader passes over that version.

**Test:** `election_needs_no_node_to_save_the_map` in the simulator. The tester's script now gets `MOVED` at once.
