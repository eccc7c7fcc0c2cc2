# An export never ended beside a feed of expiries

**Found by** a tester of the tools (a model).

**How it showed.** `tallow export --to` said that Tallow was being written to, though all writers had stopped.

**Cause.** It copied and counted the feed's stream, which the cluster went on writing. Each tool had its own list of keys to leave out.

**Fix.** An export to a Valkey and an import from a Tallow share one test for Tallow's own keys, and warn that streams stay behind. A dump to JSON lines compares nothing, and keeps them.

**Cost.** Readers must finish a feed before such a move.

**Test.** `TestExportLeavesTheStreamsOfFeedsBehind`.
