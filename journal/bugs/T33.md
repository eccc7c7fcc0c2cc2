# T33, T34: `import --follow` exited with 0 and held other data

**Found by** a tester.

**How it showed.** An `MSETEX ... XX` just after a `SORT ... STORE` of one of its keys set none of them (T33). `ZREMRANGEBYLEX` and `ZRANGESTORE ... BYLEX` kept other members of a set whose scores differ (T34).
And a `SORT` with keys or patterns in several slots ended the import with an error.

**Cause.** A key that waits to be [fetched](T8.md) is absent from Tallow, so the condition failed. A range by name over unequal scores depends on how the set is stored. And a command was run although its result was to be fetched.

**Fix.** A replayed `MSETEX` has no condition, since the source has met it. Such a range's outcome is fetched. A command whose outcome is fetched is not run, which also lets a geo search with `ANY` pass.

**Cost.** A write with a range by name first takes a round trip, to compare the set's lowest and highest scores.

**Test.** `TestFollowKeepsWhatTallowWouldWorkOutOtherwise`.
