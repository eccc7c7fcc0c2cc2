# E15: status said nothing of a controller's expired certificate

**Found by** a tester. A follower's passed as HEALTHY. With the leader's, status said only that there was no leader.

**Cause.** Only nodes checked their certificates, and an admin command dropped one controller's error if others answered.

**Fix.** Controllers tell each other when theirs expire. Status gives a week's notice, and then a problem. A command that finds no leader names a handshake that failed for a setting.

**Tests.** `TestLeaderKnowsWhenEachCertificateExpires`, `TestStatusFindings`.
