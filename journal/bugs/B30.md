# INCRBYFLOAT refused hexadecimal numbers

Found by a tester. `INCRBYFLOAT k 0x10` gives 16 in Valkey, and gave an error here, as in release 0.1.0. So did `HINCRBYFLOAT`, and both for a stored `0x10`.

**Cause.** Valkey reads these with C's `strtold`, and scores with a parser that takes only decimal. Ours read both in base 10.

About 90 spellings were sent to Valkey 9.1, the release and this build, in each place that takes a float:

| place | difference | now |
| --- | --- | --- |
| Increments, and the values that they add to | Hexadecimal was refused. So were `2e-4951`, which rounds up to the least number, and a zero with a huge exponent. `1e-999999999` was taken for 0 | As in Valkey |
| Scores, weights, `SORT` | None | |
| Bounds of scores | Valkey reads a blank one as 0, and stops at a zero byte | Still refused, as `docs/commands.md#differences-from-valkey` says |

**Fix.** From feature level 3, `parseExtended` follows `strtold`. Earlier entries keep the old parser.

A sum near the least number also took milliseconds to print as `0`, since all its decimals were worked out first. It no longer does, at any level.

**Tests.** `TestOddFloatsAreReadAsInValkey`, `TestIncrementsOfEarlierLevelsKeepTheirOutcomes`.
