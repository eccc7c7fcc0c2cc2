# N37: a block that starts with `ONCE id PUBLISH` fails in two adapters

**Found by** a tester of the clients. The redis-py and go-redis adapters got an error for it.

**Cause.** They put their opener, an `EXISTS`, before the caller's `ONCE`, which must be on a block's first command.

**Fix.** They move the ID to the opener, as the Node adapters do.

**Cost.** None.

**Test.** `TestRules`: "a block that a message leads".
