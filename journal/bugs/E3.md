# E3: no alert fired

Found by a tester. The rules compared metrics that a dead cluster does not have, or took rates over less than two scrapes. `/metrics` waited for the core.

**Fix.** See [health.md](../health.md).

**Tests.** `TestEveryAlertPassesItsTest`, `TestMetricsShowADeadControllerAndAPrimaryWithoutBackups`, `TestDamageShowsUntilItsFolderIsDeleted`.
