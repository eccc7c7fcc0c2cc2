# A block that reads a range and removes it destroyed it unread

Found by a tester, with no fault and no request ID.

**How it showed.** `MULTI`, `ZRANGEBYSCORE`, `ZREMRANGEBYSCORE`, `EXEC` over 6 MB committed and then closed the connection.
`LRANGE` and `LTRIM` of an uneven list got an error for the read, and still trimmed.

**Cause.** A long range of a sorted set is a view of the live tree, which remembers later changes up to a bound and then fails. The block's own removal passed that bound.
So did another client's writes, and a tree that was deleted or evicted while memory was short. For lists, see [B22](B22.md).

**Fix.** A view also takes a snapshot of the set's records. If the tree gives up, the view goes on from the last member that it gave.
The records are in the order of a hash, so each pass over them keeps the nearest members that fit in a window. All windows share twice the views' bound, beyond 1 MiB each.

| option | why not |
| --- | --- |
| Build the range at once, within the limit on a write's reply | It refuses `ZRANGE 0 -1` and `DEL` of a large board, which can be streamed |
| Exempt the view from its bound | Any number of slow readers could each keep a whole board in memory |

At first only the view of a call that writes did this. But a pipeline without `MULTI` removes its range just the same, so all do.

**Cost.** A snapshot for each range of over 4,096 members; shorter ones are copied. A view that has fallen back reads the whole set once for each window.

**Tests.** `TestRangeOutlastsWhateverHappensToItsSortedSet`, `TestRangeOfAnUnevenCollectionIsStreamedByItsOwnSize`.
