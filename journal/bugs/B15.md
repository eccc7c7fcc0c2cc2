# B15: settings were misread

Found by a tester: a decimal comma, a leading zero, stray space, a repeated flag, `--advertise [::1]`, `move --key ""` and `--max-connections=-1`. Each came from a library's default.

**Fix.** The rules hang on types, and on one pass over all flags. See [settings.md](../settings.md).

**Tests.** `TestSettingsAreReadAsMeant`, `TestDoubtfulSettingsAreRefused`, `TestAddressList`.
