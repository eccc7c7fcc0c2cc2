# S7: a change said `OK` before it was enforced

**Found by** the review of c65b260. A paused or cut-off process went on admitting revoked users, and links outlived a dropped secret. The tests hid it by repeating any change that was slow.

**Cause.** The wait for the other processes ended after a second, skipped nodes that were called down, and had no effect on the reply.

**Fix.** Each node confirms, or the reply is `UNCONFIRMED` and names it. Gateways hold leases, and a node that lacks the controllers asks its peers. [Users](../users.md#what-ok-means) has the design, and what remains. `tallow reset-default-user` waits in the same way. Links end with their secret or authority.

**Cost.** A change takes 3 s longer just after a process has started or stopped. Beside a paused node, `UNCONFIRMED` took 4 s. A gateway with a password refuses logins after 3 s without any node.

**Test.** `TestUsersBehaveAsARegisterUnderFaults`, `TestLoginsNeedAControllerOrAPeer`, `TestLinkEndsOnlyWithTheCredentialThatAdmittedIt`, and those of S1 and S3.
Once in 36 turns, on a crowded disk, a change got `OK` just after a node was sent `SIGSTOP`. A process runs on until the thread that has the signal gets to it: on crowded cores a node answered 10 of 300 `PING`s that were sent after the signal. So the tests wait until it has stopped.
