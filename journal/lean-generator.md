# A generator that is not the limit

The benchmark's generator took 20 µs an operation, and against `ECHO` had waits of 0.3 ms at the median and 0.8 at p99. It [filled before the store did](world-event.md#what-stands-in-the-way).
Its sleeps overshot by the kernel's timer slack and a sleeping core's wake-up, and each burst started goroutines.

Stock clients now run on `internal/tools/bench/fleet`: one epoll loop for each lane, with one write and one read for each burst, and no allocation for an update.
