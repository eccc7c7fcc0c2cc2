# A generator that is not the limit

The benchmark's generator took 20 µs an operation, and against `ECHO` had waits of 0.3 ms at the median and 0.8 at p99. It [filled before the store did](world-event.md#what-stands-in-the-way).
Its sleeps overshot by the kernel's timer slack and a sleeping core's wake-up, and each burst started goroutines.

Stock clients now run on `internal/tools/bench/fleet`: one epoll loop for each lane, with one write and one read for each burst, and no allocation for an update.
Each client has its own routes, since each may be sent to another edge. Clients that get the same reply to `CLUSTER SLOTS` share its table, so it is parsed once.

## Measured

Three alternating runs of 3 s on a quiet 32-core machine: five nodes on 8 cores, the generator on 4, a million members and 3,000 game servers. Waits are p50 / p99 of score updates, in ms.
The host withheld up to 9% in one run of the new generator, which is left out, and about as much in one of the old, whose echo then took 1.6 / 10.7.

| | ec9da4a4 | sleeping | `--spin` |
| --- | --- | --- | --- |
| The finale as echoes | 0.31 / 0.65, 0.33 / 0.70 | 0.22 / 0.54, 0.21 / 0.54 | 0.07 / 0.27, 0.08 / 0.29 |
| Lateness at p99 | 0.26, 0.28 | 0.22, 0.22 | 0.03, 0.02 |
| µs of CPU an operation | 38, 39 | 24, 24 | 7.3, 7.3 |
| The finale, µs an operation | 40 to 46 | | 11.2, 8.7 |
| The event as echoes, at 120,000 a second | 0.45 to 4.3 / 55 to 77 | | 0.10 / 0.67, 0.09 / 4.2 |
| µs an operation | 22 to 23 | | 13.0, 12.1 |

With `--spin` the CPU leaves out polls that found nothing, though their cores are taken all the same. Most of the floor was the waking of an idle core, so the loop alone gained only a third.

**The aim of 8 µs is met only for the finale's echoes.** A lone read needs a write, a read and a poll, and over loopback the write also pays for the server's receiving and waking. It was not profiled further.

## Left as it was

- The Go client drives itself, or runs on the older loops, so the target `tallow` keeps its higher floor.
- `tallow bench match` has its own plain client, in `bench/stock`.
- A client pauses 4 to 32 ms before a retry, where go-redis goes up to 512. So the longest wait in a failover is the store's, and a real library's can be longer.
- After a failure a client asks any node, and is redirected. Some libraries fetch `CLUSTER SLOTS` instead, which costs the nodes more.
