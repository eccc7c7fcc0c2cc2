# Stalls under faults

The first table is of the work in commit 1f9671a, and the second of release 0.1.0.

## Stalls

The longest gap in acknowledged score updates, at the clients, with a 5M-member board under the full finale: 3,000 game servers and 30,000 operations a second.
Five nodes, three controllers, 4,096 partitions and the clients shared 8 virtual AMD EPYC cores, and peer links went through the tests' proxies. Three more such clusters filled the machine's other cores.
The clients were then short of CPU themselves: their own lateness had a p99 of 3 to 250 ms. Figures are in ms, from 10 trials each.

| event | target | until the failover began, median and worst | gap, median | gap, worst |
| --- | --- | --- | --- | --- |
| primary killed | 120 | 23, 30 | 84 | **320** |
| primary paused | 200 | 129, 231 | 170 | **382** |
| primary cut off from its peers and the controllers | 200 | 135, 203 | **289** | **452** |
| a backup frozen | 30 | | 15 | 28 |
| everything killed and restarted | 3,000 | | **5,700** | **7,500** |

In the runs with a paused or cut-off primary, 21 and 97 requests of about 2 million were refused for overload.
On 10 cores, without the proxies, four pauses of a 300,000-member board's primary gave gaps of 137 to 174 ms. With no clients waiting, a restarted 5M-member board took its first write after 3.7 to 4.1 s on a busy host.

```sh
TALLOW_TEST_STALL_TRIALS=10 go test ./internal/testing/faults -run Stalls -v -timeout 0
```

Trials follow one another under one load, 5 s after the cluster is whole again, and every answer is verified at the end. The gap ends with the first update that any client gets through.
Those that waited longest take more. The figures vary between machines, and a slow or busy one can double them.

Thirty minutes of the full finale with no faults, with everything on one 8-core virtual machine, changed no primary. The longest gap was 43 ms, and all 36M writes were verified.

Under [overload](../docs/limits.md#overload) Tallow refuses the excess. Where all machines are crowded, nodes [wait longer](../docs/failover.md#the-steps) for each other, up to 1.5 s.
A machine that stops its processes for longer than that, or for over 100 ms while the others are well, does cause failovers. They cost time, and never a write.

## On separate machines

Three 2-core AMD EPYC virtual machines each ran a controller and a node, about 2 ms apart, with 4,096 partitions (build ead3e3c). A fourth ran a gateway, `historycheck` with 24 clients and `tallow bench finale`
(200,000 members, 3,000 operations a second) for 250 s. All four were about 90% busy. A power cut killed the processes and dropped their unsynced writes.

| fault | times | longest gap in score updates |
| --- | --- | --- |
| a machine cut off for 6 s: from everyone, from the other two, or one way | 3 | 455 ms |
| one machine loses power, each in turn | 3 | 547 ms |
| all three lose power, and are started a second later | 5 | 3.6 s; the other four took 2.4 to 2.7 s |
| one clock jumps a year forward, then two back, and stays wrong over a power cut of all | 1 | none above 90 ms from the jumps |
| all three clocks step a day forward for 10 s | 1 | none above 90 ms |

All 391,817 recorded attempts passed the checker. The benchmark found its 500,085 acknowledged writes exactly once each, and no request failed.
