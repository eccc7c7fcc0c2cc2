# A67: `recover` took a node that refused its handshake for gone

**Found by** a tester. Two nodes still served, half-way through a change of the secret, with expired certificates, or on 0.1.0. `recover --accept-data-loss` went on from the third, and two primaries acknowledged writes.

**Cause.** The check of [A16](A16.md) counted only a good handshake or silence as a sign of life.

**Fix.** A handshake that fails for a setting counts too. Only a port that is closed or unreachable, or a process that proves to be another, does not.

**Cost.** An unrelated program at a dead node's port holds up a recovery, since it looks like a node that differs in using TLS. Starting the node elsewhere ends that.

**Left.** A firewall between the operator and the peer ports looks like a dead machine. The manual says where to run the command.

**Test.** `TestRecoveryDoesNotGiveUpOnANodeThatRefusesItsHandshake`.
