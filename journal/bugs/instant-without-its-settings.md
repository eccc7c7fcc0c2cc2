# A promotion brought back a deleted user

**Found by** a tester of the standby and a tester who followed the manual (models), on real processes.

**How it showed.** In three ways, each under `HEALTHY`.

1. A user was deleted just before a planned switch, and could log in afterwards. That was one switch in 60.
2. A standby reached its source's nodes but not its controllers. Its instant advanced with old users and feeds.
3. `follow` was given one of the source's three controllers, and that one stopped. Users no longer followed, and a switch was refused.

**Cause.** Cuts came from the source's nodes, and settings from a poll of the controllers that had been typed. Nothing tied the two together.

**Fix.** Rule S6. The node that takes a cut sends its map along whenever that has changed. Each primary names its own map as it is released, and the node waits until it has the newest of those. If it can't, it hangs up, and the standby asks another. A cut keeps that map until it becomes the instant, and both are committed in one command. The standby takes the controllers' addresses from the map, and a new leader that can't reach them starts from the nodes.

The poll stays, since it brings the routes, and newer settings while no cut succeeds. Counting a cut only after a later poll would have needed no new message, but a standby would then fall behind whenever its source's controllers are down.

**Cost.** One whole map crosses the link for each second in which it has changed. A source of release 0.5 sends none, so only the first and third ways are closed until it is upgraded.

**Tests.** `TestAnInstantComesWithItsSettingsWhateverTheSourceDoesNext`, `TestAStandbyLearnsItsSourcesControllers` and `TestAPromotionWhileTheSourcesControllersAreDown`.
