# A block with a short `KEEP` ran twice, though it was sent once

**How it showed.** Eight clients sent blocks with `ONCEKEY ... KEEP 1` to a gateway, each block once, while the primary was frozen three times for 2.5 s. Six blocks ran twice, and replied with the second run's result. It was never released.

**Cause.** The gateway retries a write under the caller's ID, as do the Go client and the adapters. The failover outlasted the `KEEP`, and a kept ID that has been forgotten is new. A dated one gets `IDEXPIRED`.

**Fix.** A kept ID is remembered for `--id-retention` at least, which is far longer than any of them retries.

| other cure | why not |
| --- | --- |
| Remember it longer only for attempts that are marked as resends | Steps across slots have no such mark, and neither has a first attempt that was delayed |
| Refuse a short `KEEP` | The least safe value is a setting of the cluster, which a program can't know |

So `KEEP` is no way to allow something once in a few seconds. `SET` with `NX` and `EX` is.

**Test.** `TestShortKeepLastsAsLongAsADatedID`.
