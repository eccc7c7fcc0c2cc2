# T27: a grant during the upgrade erased its user

**Superseded.** No node of release 0.3 can be in a cluster now. `TestUsersSurviveAMixedCluster` tests the same against [the last release](../one-release-back.md).

**Found by** a tester of the operator's tools, at 26c1c9ec.

**How it showed.** At level 4, an upgraded node accepted `ACL SETUSER game +writeversion`. Nodes of 0.3 then refused that user's password. The next change of any user at one of them stored `game` as `off -@all`, for good.

**Cause.** Rules are stored as text. Release 0.3 takes a user whose rules it can't parse for a blank one, and writes the whole table back. Nothing compared a rule with the level.

**Fix.** A rule that allows or denies a newer command is refused, in any selector. That went by the cluster's level at first, and since [T38](T38.md) holds at any.

**Elsewhere.** The changes since c65b260 to rules, the command table, payloads, handlers, scripts' shelves, the controllers' orders and the saved map were read for the same mistake, and none was found.
No category, subcommand or left-out name is new. The new fields of orders and users have no effect below level 5, and 0.3 supplies the default user that a new table omits.

**Cost.** The newest commands can't be granted by name.

**Test.** `TestNewNodeStoresOnlyRulesThatOldNodesRead` also has a node of 0.3 rewrite a user who names every older command, subcommand and category. So a new word of any kind fails it.
