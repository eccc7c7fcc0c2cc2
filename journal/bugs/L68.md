# L68: a push passes a stopped `SORT ... STORE` of the list that is pushed to

**Open.** **Found by** the tester of [N47](N47.md)'s fix, 3 times in 3 for each form.

| pipeline, where the `SORT` gets `OOM` | who lets the last push run |
| --- | --- |
| `SORT l ... STORE data`, `RPUSH l v`, `RPUSH jobs j` | Every client |
| `RPUSH l v`, `SORT l ... STORE data`, `RPUSH jobs j` | The Go client |

**Cause,** by reading. A write to a push's own key counts as tending that queue, as an `LTRIM` does, and is not waited for. That compares first keys, and a `SORT`'s or `COPY`'s is its source.

**Not built.** Only a write with one key should count as tending, in `conn/stages.go` and `driver/handovers.go`.

**Test.** `TestOpenBugPushPassesAStoppedSortOfItsList`, for the first form.
