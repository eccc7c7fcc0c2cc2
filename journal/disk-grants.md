# The disk is granted in the log

## The problem

A committed entry can't be refused, so the primary forecast what each write would store. Every wrong forecast filled the disks or refused a small write, and got a patch:
[D35](bugs/D35.md), [D57](bugs/D57.md), [D59](bugs/D59.md), [D79](bugs/D79.md), [D80](bugs/D80.md), [D81](bugs/D81.md) and [D91](bugs/D91.md). By release 0.2 that was a survey that ran a write dry, a queue for sorts that fetch, and promises that carried their own doubt.
Three of the bugs were still open, and no forecast can tell what a script will store.

## The design

The meter counts what a write adds beyond the size of its own entry, stored reply included. So a `ZINCRBY`, a `SET` or a delete draws nothing, and runs under a grant of zero.
From level 4 the primary logs a grant before a write whenever the last is off by a factor of two. It is in the partition's settings, so snapshots and restarts keep it.

A write that exceeds the grant is rolled back and **stops** the partition: every replica skips the writes behind it, until a grant that names the stop.
The primary then knows what the write needs. It logs it again behind a grant of its own, or refuses it outside the log as before. The skipped writes start again in their order.

| choice | why |
| --- | --- |
| A standing grant is the free space over twice the number of partitions | All can use theirs at once, whoever leads them |
| A byte written from memory counts three times | A job waits for space and a flush can't. Three primaries may raise a grant at once, as in D79 |
| Changes in memory are checked when the call ends | The limit on a call bounds them, and the need is then exact. A sort would otherwise run again for each raise |
| A job counts what it writes, and past the grant only counts | The charge is the true size, with no bound to guess for a range of long members |
| A list is measured only in a partition that ran release 0.1 | Only there can its recorded size be wrong ([D60](bugs/D60.md)). Measuring keeps the partition, which a large `COPY` otherwise does not |
| An edit within a list is charged its share of a rewrite | Replicas differ in which edit rewrites, but none can do so more often. The shares count once they add up to a rewrite, so the usual `LREM` draws nothing |
| A write pays a full disk's quotas only before its first run | Or a large pop uses them up, is stopped, and is then refused by its own spending |
| After a stop the log's window starts again from one entry | Or a pipeline of large copies would be logged once for each of them |
| The headers still suggest a raise | A large copy on a roomy disk then runs once. A wrong guess costs a second run, or a little space for a moment |

## Options that lost

None of these was built.

| option | why not |
| --- | --- |
| Refuse the write for good in the log, as for other limits | A grant is a small share, so a roomy disk would refuse whatever the headers did not foresee |
| Log only the stopped write again | Later writes of its connection would have passed it |
| Hold a connection while one of its writes may draw | D91 measured that: 600 calls a second. Every script would pay it |
| Count every byte three times | Three primaries could then never overfill a disk, but no result could take over a third of it |

[A later design](always-a-result.md) would do without stops.

## Guessed wrong

A raise was first eight times the need. Ten copies of 500 MB would then have reserved a disk of 20 GiB, and made others wait. The need is nearly always exact, so only a second stop multiplies it.

A write that found the space reserved first waited as long as any request. With 24 sorts of 30 MB on disks of 700 MiB, 6 ran and 18 ended in `CLUSTERDOWN`. It now waits for half of that time, and then gets `OOM`.
That wait was not the whole cause: on the overloaded machine 12 still timed out, and 18 with release 0.2.

Rewrites of lists were first left out of the meter, and the primary checked the largest. But the disk keeps each until the call ends: a block of 60 `LREM` on a list of 30 MB filled three disks of 600 MiB, and its partition waited for space that could not come. Release 0.2 does that too.

## Results

One run each, on three nodes with a tmpfs each and 256 partitions, on a machine with five to eight times more work than cores. The times are rough.

| case | 0.2.0 | with grants |
| --- | --- | --- |
| 8 GB: 20,000 pipelined unions of small sets into each other | 2.7 s | 1.4 s |
| 8 GB: 5,000 pipelined copies of 100 KB | 5.2 s | 5.2 s |
| 8 GB: three copies of 300 MB | 6.7 s | 7.0 s |
| 700 MiB: 500 pipelined copies of 3 MB | 190 stored in 16 s, then `OOM` | 197 in 41 s, then `OOM` |
| 700 MiB: D81's block, with 100 copies of 30 MB | not run | `OOM`, and other writes go on |
| 700 MiB: three primaries each copy 280 MB at once, with 395 MiB free | All admitted, and 5 MiB left | All refused, and 165 MiB left |

The end of a small disk fills more slowly, since a draw counts three times until the reports of free space show it.

## Not covered

- Primaries learn of each other's draws only as they apply them, or from the next report of free space. So from level 5 a raise after a stop is [claimed from every replica](bugs/D54.md#copies-at-once) first.
- A few `LINSERT` or `LREM` may rewrite a long list, which the meter does not count. The primary checks the list's size before it logs the write, if the header is in memory. A script needs that check for the keys that it declares.
- Below level 4 only the headers of a call's keys decided, with [chains of copies](bugs/D94.md) followed. That code is gone, since [no cluster serves below level 5](one-release-back.md).

## Tests

`exec/engine/grant_test.go`, `serve/grants_test.go`, `TestSeedsWithSmallGrants` in the simulator, and the odd seeds of `TestCrampedEngineAnswersLikeARoomyOne`.
