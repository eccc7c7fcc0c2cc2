# B24: the project's own checkers erred

Found by a tester, with a relay that gave wrong reads.

| fault | cause | fix |
| --- | --- | --- |
| `tallow bench` passed stale pages | A page's members are not known when it is asked for, so it was held only to the loaded scores | The checker keeps the last 4,096 rises, and works out what had been seen at that moment. Ranks are bounded the same way |
| It passed inflated wallets | Reads had a floor and no ceiling. One shard can't know what others wrote | Reads now raise the floor, and a ledger keeps the reads that saw most beyond its own writes, for `verify` to hold against all ledgers |
| `historycheck` called a right `IDEXPIRED` a breach | It assumed the default retention | It reads the retention from `INFO`. `IDEXPIRED` for a younger ID is still a breach |
| It had no TLS, and passed with a dead gateway | One acknowledged write of any client was enough | `--tls-ca`, and each kind of client must have had a write acknowledged |

The command is back at `internal/history/historycheck`, where release 0.1 documents it.

**Cost.** The generator takes a lock for each score, and 4 more bytes for each member. It first kept 65,536 rises, and searching those under a surge seems to have stalled the generator (D6).

**Tests.** `TestOneFaultFailsTheBenchmark` (inflated `GET`, stale pages), `TestRowIsHeldToWhatWasSeenWhenItWasAskedFor`, `TestOnlyAnIDPastItsRetentionMayExpire`, `TestKindOfClientThatNeverWroteIsNamed`.
