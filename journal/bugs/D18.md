# D18: moves fill a disk

**Found by** a tester (`balancer_fills_new_node`, `nodes_on_one_disk_fill_it`). Each plan gave a node half of its free space, and plans follow each other. They also ignored moves under way, the reserve, and other nodes on the same disk.

**Fix.** A node reports, from one moment, the bytes that it holds, the room before it refuses writes, and its device. The planner groups a machine's nodes by device. What the targets give to a disk beyond what it holds counts as on its way.
Since halves add up to the whole, there is also a bound that no further plan moves: two thirds of held plus room for balance, and seven eighths for replicas that must move. A node that has not reported is given nothing, and `tallow move` checks the room.

**Guessed wrong.** With the bound alone, a small disk got nothing at all, because the planner only tried pieces larger than its room. Pieces now shrink to fit.

**Cost:** a new node waits for its first report, up to 2 s. Disks over two thirds full are not evened out.

**Tests:** `placement/disks_test.go` and `TestANodeIsGivenNothingBeforeItReportsItsDisk`.

It caused [D29](D29.md).
