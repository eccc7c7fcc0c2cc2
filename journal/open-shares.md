# Open shares

The blocks of one board share their locks, and run in the order of its log. `proto/twophase/doc.go` has the rules, G1 to G7.

## The problem

A share voted with its replies, so it needed its keys to itself, and a lock passed on in two commits. The benchmark drew players evenly and never saw that. With one player in a fifth of the matches, they queued without end. A second hot board could not be locked at all, so a match on the boards of the day, the week and the season got `ERR`.

## Options

All but the last were judged by reasoning, or by a model with free CPU.

| option | verdict |
| --- | --- |
| Wait for locks instead of starting again | One player still passes only about 250 matches a second |
| Stack the votes, as provisional pops do | It keeps two commits. But two slots may stack two matches in opposite orders, which with two boards is the rule, and each vote would rehearse all those under it |
| Commit in parallel with the votes | The board would hold undecided scores, so every rank read would wait |
| One sequencer for the cluster | Single commands would have to join its epochs |
| Let only commuting writes share | `LPUSH` does not commute, nor do the replies of `INCRBY` |
| **Let the pivot's log be the sequencer** | Chosen. That entry is paid for already |

## Choices within it

| choice | why |
| --- | --- |
| Only blocks whose pivot uses scores are open | It costs a third commit, which a trade would pay for nothing |
| All of a block's other shares are open, or none | A vote reads the clock before the decision, and an open share at it |
| The predecessor is found in the commit records, and not stored | Only the replica that answers pays for the search, and a forgotten record needs no repair |
| A share's replies are stored in the record that remembers its attempt | One record for each share, as before. It is dated by the attempt, so under a request ID dated ahead, a retry in that much of its last minute gets `IDEXPIRED` |
| The pivot stores a receipt that reads as `UNKNOWN` | That is true for a coordinator of 0.4.0, and needs no new kind of record |
| A Prepare is still tried against the limits | A list of commands that can't meet a limit would have been short: even `LTRIM` can |
| The log says which shares a call has waited for | So the engine enforces G4, and the gate still only saves work |
| A call passes only shares that have all its keys | Then its keys act as one. Otherwise later calls would have to queue behind it on keys that no block holds |
| A partition's time moves on to a block's | Waiting for the slower clock would have cost the skew at every step |
| A level 5 node takes an open Prepare for an ordinary one | So the coordinator need not know the level |

## What the simulator found

`TestMatches` in `testing/blocksim` puts a call that runs ahead *before* the blocks that it passes, and runs the serial history again. It found no wrong answer in the protocol, and two stalls.

- **The first hot board in a block's order was the pivot.** Clients learn of boards at different moments, so they chose different pivots, each held the other's, and only timeouts ended that. Now it is the largest, by a rounded size.
- **A lost Finish held up every later match for 3 s.** Sweeps spare the locks of a coordinator that keeps making new ones, and open shares let it. A share that others wait for has committed, so it is now swept within 0.2 s.
