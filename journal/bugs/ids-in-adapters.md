# Adapters refused `ONCEKEY`, and took a missing ID for none

**Found by** a tester that used Tallow as a new user would (a model).

**How it showed.** An adapter wrapped `ONCEKEY` in its own `ONCE`, which the server refuses. So a receipt that one service had redeemed with `ONCEKEY` could not be retried by another, and each had to shorten a long receipt in its own way.
And `request_id(None)` or `withRequestId(undefined, ...)` gave each delivery of an event a fresh ID, so a mistyped field paid twice.

**Fix.** Each adapter writes a leading `ONCEKEY` as the server does, with the SHA-256 of a long text, and takes that as its caller's ID. A missing ID raises a `TypeError`.

**Not changed.** The same write under one ID, once behind `ONCEKEY` and once under `ONCE`, gets `IDREUSED`. The two blocks have different commands and different replies. The manual called them the same ID without saying so, and now does.

**Cost.** None.

**Tests.** The scene "a block under ONCEKEY" of `TestRules`, and `TestAMissingRequestIDIsRefused`.
