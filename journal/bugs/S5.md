# S5: a gateway ignored the users after a rollback

**Found by** the review of c65b260. After all folders had been put back, a running gateway admitted a deleted user and refused a new one.

**Cause.** It took only a higher version, and versions had fallen.

**Fix.** An edition of the users is named by era and version. A gateway takes another era's from a node that hears the controllers.

**Cost.** A gateway that has missed both a founding and a change refuses its clients while no node hears a controller.

**Test.** `TestGatewayFollowsUsersThroughARollback`, `TestOnlyNewsReplacesTheSnapshot`.
