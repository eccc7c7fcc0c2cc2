# E2: status said HEALTHY when it was not

Found by a tester: with a dead controller, a node with another password, or an expired certificate.

**Fix.** Status runs a list of checks, and nodes add their own findings ([health.md](../health.md)). A node that clients can't use leads nothing ([settings.md](../settings.md)).
The Go client passes over one seed with a bad certificate, and a node advertises the host as it was written.

**Tests.** `TestStatusFindings`, `TestNodeThatClientsCannotUseLeadsNothing`, `TestUnusableCertificateIsRefusedAtStart`, `TestNodeAdvertisesTheHostAsWritten`.
