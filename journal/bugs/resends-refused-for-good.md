# A backlog's resends were refused for good

**How it showed.** On a cluster, a starved edge fell some seconds behind its 100 stock clients. Long after the load had ended it served nothing for 45 s, and refused 120,000 resends a second. It was never released.

**Cause.** A resend that arrives before an earlier refusal has left is refused too, and a drain ends such a chain. But a drain began only if all refusals had left the socket, and that was asked just after sending some. On a full network it never began.
Two more rules would have made the recovery slow. A drain had 250 ms however much there was to read, and the next resend could again be refused whole, for overload.

**Fix.**

- A drain begins regardless, and it is its end that waits for the earlier refusals to leave.
- One that runs out of time doubles the next one's, up to 8 s. For a client without request IDs the most is half of `--plain-write-timeout`.
- After 1,024 refusals in a row, a connection's next commands wait out an overload: 1,024 of them, or one for each 16 refusals if that is more.

**A wrong lead.** Freezing a gateway on loopback also gave a trickle of 1,100 answers a second. The gateway was idle by then: the benchmark's checker walks up to 262,144 updates for each late reply. It now skips a walk whose result it would discard, but such a run still ends at about 2,000 a second.

**Tests.** `TestABacklogThatIsResentOverAFullNetworkIsServed`, which served nothing in 280,000 resends, and `TestAResendAfterALongRunOfRefusalsIsNotShed`. The cluster has not been run again.

**A second reader** ran its test with one processor, and again nothing was served. The loop then keeps up with its input while the refusals lie in the kernel, so no drain began. Refusals that have not left the machine now count too.
