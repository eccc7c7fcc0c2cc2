# A scan by hash tag found nothing once its slot had edges

**How it showed.** `SCAN 0 MATCH {event}*` at an edge returned no keys and the cursor 0, and so did `KEYS`. go-redis and Jedis send such a pattern only to the node that they are shown for its slot. So the slot's keys vanished from their scans when the controllers added edges. It was never released.

**Cause.** A node walked only the partitions that it leads. That is complete for a client that asks every node, which is all that was tested.

**Fix.** For a pattern with the hash tag of a slot whose edge it is, a node also scans that slot's partition at its primary. It goes on for ten minutes after it has ceased to be one, as for a partition that it has lost, since nothing redirects a client that has old slots.

| other cure | why not |
| --- | --- |
| `MOVED` to the primary | A client that asks every node would fail. It is used only for `KEYS` |
| The primary leaves those keys to the edges | A client whose slots are from before the edges would find nothing |

An edge can't tell whether its client also asks the primary. If it does, a scan gives it those keys twice, as a scan may. At first `KEYS` did so too. It now gets that `MOVED`, which a client that asks only that node can follow, and which is an error for one that asks all. No list of keys is right for both. Patterns without that tag, and `DBSIZE`, count each key once.

**Test.** `TestEdgeWalksItsSlotForAPatternWithItsTag`.

## Why `KEYS` still fails

Now that a host has one table, the edge could answer and the primary stay empty. But three clients of one host send the same bytes: one with fresh slots that asks only the edge, one with old slots that asks only the primary, and one that asks both. If the first two get the keys, the third gets them twice. So one of the three gets too few keys, too many, or an error, and only the error is no wrong answer. `TestOpenBugKeysOfAHotSlotFailsAtItsEdge` shows it.

## Second reader

The argument holds while the primary has one port for all tables. [A port for each assignment](F2.md#second-reader) would tell its client with old slots from the one that asks both. No cheaper exact rule was found.
