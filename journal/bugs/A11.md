# A11: a variable confirmed data loss

Found by a tester. Every flag could be set in the environment, so a leftover `TALLOW_ACCEPT_DATA_LOSS` turned a dry run into a real one.

**Fix.** A switch that destroys data or waives a check counts only on the command line, and its variable is refused by name.

**Test.** `TestDoubtfulSettingsAreRefused`.
