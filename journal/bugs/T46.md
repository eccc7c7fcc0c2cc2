# T46: Redis 8.8's comparisons ended a followed import

**Found by** a tester. `SET ... IFNE` at the source ended `import --follow` with a syntax error. A bare `DELEX` ended it as an unknown command.

**Cause.** Redis passes them on to its replicas, and Tallow lacked them. It has since gained `IFNE`, and `DELEX` with `IFEQ` or `IFNE`.

**Fix.** A source sends only what took effect. So `SET` is replayed without `IFEQ`, `IFNE`, `IFDEQ` and `IFDNE`, and `DELEX` as `DEL` (`importer/replay.go`).

**Cost.** None.

**Test.** `TestAWriteIsReplayedWithoutItsComparison`.
