# D5: a primary whose store hangs keeps its partitions

**Found by** earlier checks (`store_sync_hangs`, `store_reads_hang`, `scan_hides_hung_disk`). Only the log's syncs were timed. Since 1f9671a every read and sync of the store is, and a node tells its peers that its disk has hung.

**That was not enough.** `store_reads_hang` still failed in 5 of 8 runs, with status naming the hung disk and no failover at all. A node credits a peer for part of a frame, so that a huge one does not look like silence.
It credited that peer with good health too. Whenever a tick fell between reading a heartbeat and handling it, the backup's suspicion began again, and once a second was enough.

**Fix.** Part of a frame shows life, and leaves the peer's health as its last whole frame gave it. The same mistake hid a peer that says it cannot hear this node.

**Tests:** `TestPartOfAFrameDoesNotClearAHungDisk`, and the tests of hung disks in `testing/faults`.
