# L17: a forced recovery past a firewall left two primaries

**Found by** the review of c65b260. A firewall hid a primary and its backup, which served on. `tallow recover --accept-data-loss` took them for dead, and both sides acknowledged writes.

**Cause.** A failed probe of the peer port counted as proof of death. An old process whose node had been replaced was not looked for at all.

**Fix.** A recovery that may lose writes gives up a process of the last set only on proof, or if `--stopped` names its node. There are two proofs: the next process on its folder saw it end (R16), or the command runs in its boot and PID namespace, and finds it gone.
The map carries each such process's identity for that. A map that may be old need not have a node's last process, so a witness that is missing must be named in any case.

| option | verdict |
| --- | --- |
| Fence the old side with a lease | Reads and writes must go on without the controllers. The pair can't tell this firewall from their loss with one backup |
| Take a link that closed for proof | A firewall or proxy closes links too |

**Cost.** The operator must name lost machines' nodes, which the dry run lists. About 60 bytes for each node in the map.

**What remains.** The operator's word can be wrong. The fault model says so.

**Tests.** `TestRecoveryGivesUpOnlyNodesThatAreNamedAsStopped`, `TestProofThatAProcessHasEnded`, and `TestOnlyACrashAndAnotherMachineTogetherNeedAnOperator` on real processes.
The simulator's expected failure was dropped: it gives the order itself, past the command, as an operator whose word is wrong.
