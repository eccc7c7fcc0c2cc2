# U10: a gateway passes its `--buffers`

**Found by** the review of c65b260: a gateway took 681 MiB on buffers of 128. **Open.**

**Cause, as far as it is known.** `--buffers` does not bound the process. The collector's limit adds half as much again, 64 MiB for garbage, and an allowance for each possible connection (`cmd/tallow/gateway.go`).
[unsent-copies.md](../unsent-copies.md) has the earlier work on writes that clients abandon.

**Test.** `TestOpenBugGatewayPassesItsBuffers` abandons large writes while the nodes are paused, until the gateway passes the manual's 3.5 times. Left to run on, it grew by 94 MiB on buffers of 16.
The collector's limit explains that much. It does not explain the review's 681 MiB, which the test does not reproduce.
