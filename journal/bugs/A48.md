# A48: an orderly stop cut off the replies of writes

Found by a review.

**How it showed.** A gateway got SIGTERM while a client was slow to read a pop of 15 MiB, or while the nodes paused for 3 s. The connection ended, and the elements were gone. A node did the same to a stock client that read slowly.

**Cause.** A gateway closed every connection after 2 s, and a node at once. A gateway also stopped in the middle of a pipeline, and stock clients drop all the replies of one that breaks off.

**Fix** (`conn/stop.go`). A connection ends between two pipelines, or else after 2 s at the gateway and 1 s at a node.
Its replies are kept until its client has been silent for 250 ms, which shows that the pipeline is whole. If it has ever written, the process then waits until the kernel has sent all its replies.
`tallow dev` stops its gateway before the nodes, and the systemd units allow for the wait.

**What failed.** At first an empty socket counted as the end of a pipeline. A tester showed that redis-py writes one in parts of 6,000 bytes, and lost jobs in 9 of 10 stops.

**A third tester** lost ioredis's pops in 7 stops of 10. The process exited once the kernel had sent the replies, the client's next write got `EPIPE`, and it dropped those that it had yet to read.
A writer now gets 2 s to close its end.

**A fourth** lost them in 10 stops of 10, with callers that work for 300 ms on each job: a writer that was silent at the signal was closed at once. And a client with a backlog needed more than the 2 s.
Every writer now gets 2 s of silence after the kernel has sent its last reply. None of 8 stops then lost a job.
A client that stalls for longer with replies unread, and drops them at its next write, looks just like an idle one in a pool. `ONCE` covers it.

**A fifth** found two more. A connection was closed between `WATCH` and `EXEC`, and ioredis sent the block on a new one, unguarded. It now stays open for the 2 s, and so it does while the `WATCH` is under way, which a sixth showed to be missing.
And a pipeline that the gateway itself held back was cut after those, so redis-py sent it again. Such a writer now gets 60 s.

**Cost.** A stop takes 2 s more beside an idle stock client that has written. It can take as long as a write may, plus 60 s for a client that has stopped reading, and 400 s at most. A second signal ends it at once.

**Tests.** `gateway/stop_test.go`.
