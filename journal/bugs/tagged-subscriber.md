# A subscriber that asks for tagged replies crashes its node

**Found by** a tester of the clients (a model).

**How it showed.** `HELLO 3`, `SUBSCRIBE`, `TALLOW TAGGED` and `PUBLISH`, from any user, ended the node with a nil pointer.

**Cause.** A subscriber's messages are placed by the next reply in order, and a tagged connection has none. `SUBSCRIBE` was refused after `TAGGED`, but not the reverse.

**Fix.** A check for nil would have left open blocks, watches and commands under way to meet a change of mode. So a connection may choose a mode only in its greeting, or while it has none of those and has never subscribed (`front/conn/greeting.go`). The first fix allowed only the greeting, which refused programs that had worked.

**Cost.** One test of a flag for each command.

**Tests.** `TestOnlyAGreetingOrAnIdleConnectionChangesTheMode`, and `TestNoSequenceOfCommandsEndsAServer`, which sends random sequences to real nodes and a gateway. 30,000 of them found nothing more.
