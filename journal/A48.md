# A48: an orderly stop cut off the replies of writes

Found by a review.

**How it showed.** A gateway got SIGTERM while a client was slow to read a pop of 15 MiB, or while the nodes paused for 3 s. The connection ended, and the elements were gone. A node did the same to a stock client that read slowly.

**Cause.** A gateway closed every connection after 2 s, and a node at once. A gateway also stopped in the middle of a pipeline, and stock clients drop all the replies of one that breaks off.

**Fix** (`conn/stop.go`). A connection ends between two pipelines, or at the gateway after 2 s. If it has ever written, the process then waits until the kernel has sent all its replies.
`tallow dev` stops its gateway before the nodes, and the systemd units allow for the wait.

**Cost.** A stop can take as long as a write may, plus 60 s for a client that has stopped reading, and 400 s at most. A second signal ends it at once.

**Tests.** `gateway/stop_test.go`.
