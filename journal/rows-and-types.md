# Making room for new commands and types

## The problem

About 25 places tested a command's name, its group or its load hint, and 24 files branched on a value's type. A new command that was missing from one got a default, and nothing failed.
Rows had no feature level, so a new primary could log an opcode that an old backup could not apply. Only 106 opcodes were free, and the planned families have about 80 commands.

## Where a level is checked

| option | why not |
| --- | --- |
| In the connection, against the map | The map's level rises before the partition's log has it |
| In `Engine.Admit` and `Engine.Read` | A read behind its connection's write is logged without either. The applied level also lags in a new primary with a backlog |
| **In `dispatch`, against the last level that the primary has logged** | Chosen. Every request passes there, and it costs one comparison |

## Keeping rows true

A flag that is left out is simply off, so moving facts into flags would only have moved the silent default. One column for each fact would make a row over 30 wide, and
would still accept a wrong value. So the few facts that every command has are columns, and a test checks the flags against what random commands are seen to do.

With each flag taken from each row in turn, that test noticed all but two kinds: streamed replies, missed in 7 rows even with 3,000 members, and streamed results, missed in 10.
Random arguments seldom make those large enough, so the test of the costliest forms checks them instead. A rule that data had moved first accused `MSET`, which can shrink one key and grow another.

A scratch command that appended, set an expiry and returned the old value was added with only the flag `Write`. The tests named its missing costliest form and each of the three deeds.
Put right, it ran through a gateway, in a block and under `ONCE`, and had touched its family's three files and the reference.

Opcodes were varints in the log all along, so widening them to 16 bits changed no byte.

## The table of types

Entries are structs of functions without field names, so one that lacks a part does not compile. Arguments that pass through a function value escape to the heap, so `findNeeds`
passes copies that the store keeps, and packed values are exported by plain loops, not iterators. Tests such as "is this a sorted set?" stay where the answer for any new type is no.

## Sections in snapshots

| option | why not |
| --- | --- |
| A new version of the stream | The version is hashed, so every digest would change, and replicas of two releases could not be compared |
| A field in `Element` | Views and sorts hold millions of them |
| One string for a key's section | A consumer group's pending entries may not fit in memory |
| **Two flags on a key, a counted run of strings for it, and one string before each element** | Chosen. A key without sections keeps its bytes |

No type has a section yet. Sections reach only a visitor that asks for them, and any other gets an error, so a tool that was overlooked cannot drop them.

## Cost

The machine was too busy for timings, so these are instructions per call in the engine's benchmarks, counted by Cachegrind, in one run each. The first has a noise of about 2%, from its set-up.

| call | release 0.2 | with rows and the table |
| --- | --- | --- |
| A score update under `ONCE`, on a large board | 27,200 | 26,200 |
| `ZREVRANK` on 100 members | 6,800 | 6,800 |
| `GET` | 2,670 | 2,670 |
| `HINCRBY` on a large hash | 10,260 | 10,400 |

The source was meant to shrink, and grew by 425 lines. The branches that went were a line or two each, and the table, the flags' comments, the sections and eleven new families' files outweigh them.
