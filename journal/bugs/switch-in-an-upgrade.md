# A switch in the middle of an upgrade left no standby

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** The standby was upgraded first, as the manual says, and then switched to. The command said that the old source was now the standby. But that could not follow a higher feature level, so it pulled nothing, and the switch back failed.

**Cause.** `promote` checked that the standby may follow its source, and not the reverse.

**Fix.** It refuses before the source stops. With `--accept-data-loss` it still hands over, since that loses less than doing without.

**Cost.** No planned switch between the two upgrades.

**Test.** `TestASwitchWaitsForTheSourcesUpgrade`.
