# C1: half-given TLS settings failed open

Found by a tester. An empty or misspelt variable left TLS off, in silence.

**Fix.** An empty security setting, a certificate without its key, and a `TALLOW_` variable that no command reads each stop the start. See [settings.md](../settings.md).

**Tests.** `TestDoubtfulSettingsAreRefused`, `TestStartIsRefused`, `TestOthersVariablesAreLetBe`.
