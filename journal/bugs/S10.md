# S10: unusable certificates were taken, and an authority expired without notice

**Found by** the review of c65b260. A controller loaded a certificate for another host, and no new link to it opened. Status said nothing a day before the authority's expiry.

**Cause.** Only nodes checked their certificates, and not against the cluster's authority. Only the leaf's date was read.

**Fix.** Nodes and controllers share one check, of host, dates and authority. The expiry is that of the chain that lasts longest.

**Cost.** A member no longer starts with a certificate that its own `--cluster-tls-ca` rejects.

**Test.** `TestMembersKeepTheirCertificateIfOthersWouldRefuseTheNewOne`, `TestStatusGivesNoticeOfAnAuthoritysExpiry`.
