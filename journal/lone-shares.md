# Which open shares hold a key together

## The problem

Nothing can refuse the Finish of an [open share](open-shares.md), and other shares change its keys after its trial. A list of exceptions kept the worst commands out, and each that it missed was a bug: [a stopped partition](bugs/unbounded-open-share.md), [a deleted value](bugs/match-deletes-an-unseen-value.md) and [lost jobs](bugs/matches-pass-waiters.md). The commands that it did keep out had to vote, and so were [refused beside two hot boards](bugs/match-on-two-hot-boards-refused.md).

## The rule

`proto/twophase/sharelists.go` lists the commands that may be open, and a command that nobody has listed votes. Shares hold a key together only if they have plain reads and writes that their arguments bound, and write no key that they have read. Any other open share holds its keys alone, and no call passes it.

| option | verdict |
| --- | --- |
| Have the other shares vote | Tried. It saves the value, but `GET` and `SET` of one key then get `ERR` beside two hot boards |
| Skip the writes behind a read that has failed | It tears the block |
| Make every share that returns data hold its keys alone | Exact for every read, but a match that only shows a busy player's profile would take turns. Such a read removes nothing if it fails |
| Let the pivot refuse a decision that comes after an expiry which the trial has seen | A key with a short life would keep its block from ever committing |
| **Hold the keys alone, and stay open** | Chosen. The node works that out from the logged commands, so no message has changed. It starts at level 7 |

**A wrong guess.** We took a lone share's trial to be exact. But the share runs at its block's time, and a key can expire in between: `RENAME a b` then fails, and `GET b` finds a long value that `DEL b` would remove. So the Finish runs under the limits, and if it passes one, it runs again at the time of its trial. Nobody has seen those keys since. Only then does a block see a key a few milliseconds after its end.

A lone share does not wait in place while it holds others, and takes contended slots in rising order as a vote does. No pipeline overlaps its block, since it could shut out an earlier one.

## Cost

Three nodes and a gateway ran on a very busy machine, with 24 clients that each sent one request at a time, and 32 workers without request IDs where the row has any. The two builds ran alternately, four times each for 2 s. A fifth run of the new one met a stall of the whole machine, and served under 100 a second in every row. The last three rows show the cost of [exact waiters](bugs/script-or-zadd-passes-a-waiter.md).

| a second | 0.5.0 | now |
| --- | --- | --- |
| Matches with `INCR`, `LPUSH` and `LTRIM` of one player | 698, 1,073, 1,115, 1,059 | 564, 1,124, 689, 1,181 |
| Matches with `GET` and `SET` of different players | 1,178, 985, 1,240, 887 | 1,107, 1,307, 878, 795 |
| The same, all of one player | 938, 781, 1,209, 1,041 | **257, 308, 161, 203** |
| Matches that push to a list with idle workers | 350, 509, 758, 561 | 121, 358, 358, 282 |
| The same with an `LTRIM`, which 0.5.0 answers wrongly | 537, 257, 537, 663 | **68, 62, 120, 76** |
| Scripts that feed nobody, beside idle workers | 3,547, 1,321, 3,307, 4,458 | 2,801, 2,286, 3,052, 2,120 |
| Scripts that push to their list | 938, 597, 1,151, 1,238 | **200, 248, 294, 207** |
| `ZADD`s for `BZPOPMIN` | 1,604, 810, 1,515, 1,871 | **293, 283, 402, 225** |

A lone share has its key for three commits, and a waiter between two of them for two more. The rows with workers also bear the cost of this release's stricter delivery of pops, which was not measured apart.

## Still open

A plain read in a share that holds its keys with others still fails alone, if an earlier share has made its reply too long. It removes nothing, but its block's writes have run. To end that, every match that returns data would have to take turns.
