# S2: a gateway invented its own user's permissions

**Found by** the review of c65b260. With `default -@dangerous`, a gateway ran `KEYS` and `CLIENT KILL` for `default`.

**Cause.** A gateway that could not list the users made its own a superuser, trusting the nodes to check it. They never see what it answers by itself. It did the same before any node had answered, and took any `ERR` for a cluster without users.

**Fix.** `TALLOW FOLLOW` gives any user its own rules, with only the password by which it logged in. Until a gateway has read rules, clients can only set up their connections.

**Cost.** A gateway with a password refuses `INFO` until it has reached a node.

**Test.** `TestUsers/restricted_gateway`, `TestGatewayGrantsNothingBeforeItHasReadTheUsers`.
