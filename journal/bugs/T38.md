# T38: `WRITEVERSION` was known too early in an upgrade

**Found by** a tester, in two forms.

| form | cause | fix |
| --- | --- | --- |
| A script that named it under release 0.3 had another outcome when this release replayed it: 24 of 10,104 did | Scripts looked commands up without regard to the feature level | `parseWords` takes a command above the program's level for unknown, in `call` and `acl_check_cmd` |
| A rule that named it locked its user out of gateways of 0.3 | [T27](T27.md) went by the level, which rises before the gateways are upgraded | It follows the rules for `VERSION`. No rule may name a command above level 4, whatever the cluster's level |

The second fix replaces T27's. No level could say when such a rule is safe, since nothing tells the controllers which gateways run.

**Elsewhere.** No other command, subcommand, category or rule word is new since 0.3. But `acl_check_cmd` judged `DROPREPLY` by its new, stricter rule at level 4 too. It now gives the old answer there.

**Superseded in part.** 0.4.0 was released without the second fix, so its users may name `WRITEVERSION`, and it keeps its own rules. The ban now holds for commands above level 5. See [upgrades from one release](../one-release-back.md).

**Tests.** `TestScriptsKnowNoCommandAboveTheirLevel`, `TestAnyReaderCouldDropAReplyAtLevel4`, `TestRulesKeepOnlyTheNamesThatTheLastReleaseKnows` and `TestUsersSurviveAMixedCluster`.
