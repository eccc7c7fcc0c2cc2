# D86: status passed in the middle of a swap of votes

**Found by** a tester, whose script stopped the leader as soon as `tallow status` exited 0 after another controller's restart. With a slow disk on the third, the two that were left elected nobody.

**Cause.** A restarted controller called itself a voter once Raft's joint configuration began. Until that ends, a majority of the old voters is needed too. It is what was left of [D21](D21.md).

**Fix.** The leader reports it as a learner until then.

**Test.** `TestRestartedControllerIsSaidToVoteOnlyOnceTheSwapHasEnded`.
