# L68: a push passes a stopped `SORT ... STORE` of the list that is pushed to

*The gateway kept this fault for a push to another partition, until [only trims took a push's stage](push-passes-its-data.md).*

**Closed.** An `APPEND` that outgrows its value now counts as stopped by a limit. The `SORT` forms are within one partition, which [the contract](../contract.md) states as a limit. Their test showed the fault only by chance, and is gone.

**Open.** **Found by** the tester of [N47](N47.md)'s fix, 3 times in 3 for each form.

| pipeline, where the `SORT` gets `OOM` | who lets the last push run |
| --- | --- |
| `SORT l ... STORE data`, `RPUSH l v`, `RPUSH jobs j` | A gateway |

**Cause,** by reading. A write to a push's own key counts as tending that queue, as an `LTRIM` does, and is not waited for. That compares first keys, and a `SORT`'s or `COPY`'s is its source.

**Fixed in the Go client,** where only a write with one key counts as tending, and where an `APPEND` or `SETRANGE` past 32 MiB now stops a push too (`TestHandoverWaitsForAStoreFromItsOwnList`, `TestHandoverWaitsForItsStreamsData`). The gateway needs the same.

**Test.** `TestOpenBugPushPassesAStoppedSortOfItsList`, for the first form.
