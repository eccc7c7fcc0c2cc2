# V7: a refusal became a note, and a wait hid an early handover

**Found by** the review of c65b260, in the history.

## The import into release 0.1

In 0.1 a failed `IFVERSION` does not stop its block, so an import could overwrite a client's write. a8acde1e removed the probe for that. It is back, and now refuses only on proof, so a user who may not write the probe's key can still import.

**Test.** `TestImportRefusesAClusterWhoseGuardsDoNotCoverABlock`.

## The handover

**How it showed.** A pod came back at a new address, and was in sync. The next one stopped and handed over to it, while a gateway's DNS still gave the old address: 12 s of errors. d1f61dae made the chart wait 40 s between pods, which an eviction does not heed.

**Cause.** A node knew whether its peers reach a backup, but not whether its gateways do.

**Fix.** A gateway keeps a link to every node for the users. It now tells those that it reaches of those that it doesn't (`TALLOW UNREACHED`). A node that is asked to stop serves on while one of its live backups is so reported, for up to 40 s.
Every planned handover waits in the same way (`replica/handover.go`), and `tallow move` says why. A primary that limps or is barred does not wait. Waiting without a limit was rejected, since one broken gateway could then block a drain.
Other clients report nothing, so the chart's nodes advertise their pods' IPs, which come with the map. Their wait is gone.

**What remains.** The chart still waits after each controller, and under TLS after each node. Those must go by name, and no server sees a stock client's DNS cache. A Service for each pod would end that, but changes every certificate and `--controllers`.
No real DNS or pod network was tried.

**Cost.** A gateway that is cut off from one node for good delays each other node's stop by 40 s, and each handover to that node too.

**Tests.** `TestNodeHandsOverOnlyOnceItsGatewaysReachItsBackups`, `TestChartFollowsItsValues`.
For moves, `TestPrimaryKnowsWhomItsGatewayCannotReach` and `TestHandoverWaitsForAGatewayThatCannotReachTheSuccessor`.
