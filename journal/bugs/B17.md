# Undocumented differences from Valkey

Found by a tester, who sent both the same commands. `CLUSTER NODES` has its own entry.

| difference | cause | now |
| --- | --- | --- |
| `SELECT 0`, `TIME` and `CLIENT SETNAME` aborted a block | Only commands with an opcode can be queued | The first two have one. `TIME` gives its entry's time, so a retry under an ID is the same call. A name is kept until `EXEC`, and `SELECT 0` stands in for it |
| `FLUSHALL` aborted a `WATCH` of an absent key | It emptied the list of departed keys, and vouched for nothing before | It lists the keys that it deletes, if they are 32 at most. More were already documented to abort |
| Texts for a bad numkeys or `EXPIRE` option | Our own wording | Valkey's |
| `SCAN 0 TYPE stream` failed | No such type here | It matches nothing |
| `0x1p4` was a score | Go's parser takes hexadecimal | Refused as a score, a bound, a weight and in `SORT` |
| `MATCH **` matched the empty name | Valkey's matcher never matches it, and skips the matcher for a lone star | The same |
| `EXEC x` left its block open | It was refused like any other command | It ends the block, with Valkey's text |
| `RESET x` in a block, at the gateway | The gateway had its own code for blocks | It shares the node's, and no longer differs |

Entries of release 0.1 keep the old scores, texts and matches, since request IDs have stored their replies.
Other commands of the connection still abort a block: their replies differ between connections, so a retry could not repeat them. `docs/commands.md#differences-from-valkey` says so.

**Cost.** `FLUSHALL` reads up to 33 live keys of each partition.

**Tests.** `TestKnownTrapsMatchValkey`, which now compares those texts too, `TestWatchSeesEveryChangeAndNoOther`, `TestOnlyALoneStarMatchesTheEmptyName`,
`TestExecWithAnArgumentEndsItsBlock`, `TestTimeInABlockIsThatOfItsEntry`, `TestBlockNamesItsConnectionOnlyIfItIsExecuted`, `TestEntriesOfTheFirstReleaseKeepTheirOutcomes`.
