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

Matches whose shares are alone take turns on a key.

## Still open

A plain read in a share that holds its keys with others still fails alone, if an earlier share has made its reply too long. It removes nothing, but its block's writes have run. To end that, every match that returns data would have to take turns.
