# Runs of the clients

These are runs of release 0.1.0 and of the work in commit 1f9671a.

## Figures

From one shared 32-core AMD EPYC machine under other load, with three nodes on loopback. They are single runs: take them as rough.

The longest call when the primary is killed, from `go test -v -run CountOnce ./examples/recipes`:

| library | cluster mode | gateway |
| --- | --- | --- |
| go-redis | 0.5–1.0 s | 35 ms |
| rueidis | 0.2–0.6 s | 29 ms |
| ioredis | 130–180 ms | 32 ms |
| node-redis | 180–390 ms | 30 ms |
| redis-py | 120–160 ms | 114 ms |

When the primary falls silent instead, the gateway takes 0.2 s, and cluster mode 5 to 15 s.

[Command timing](timing-runs.md) compares the gateway with direct clients, on the same keys.

A pipelined `Send` takes 1.1 µs against a stub node and allocates nothing (`go test -run '^$' -bench . ./client`).
