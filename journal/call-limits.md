# One meter for what a call may take

## The problem

Limits were set command by command, and some were guessed on the primary before logging. A `MULTI` of 400 `EXPIRE`s passed them all, and took three nodes to four times their memory.
A list of 1 KB was refused for a size that a trim had only estimated. A limit that a replica works out for itself is worse: one replica would refuse an entry that another applies.

## The design

The limits are in the partition's settings, and so in its log. One meter in the `Tx` counts logical sizes above the encodings, for the dearest of them. It also counts the elements looked at,
since pausing alone would let one entry keep its partition for hours. A call past a limit is stopped by a panic, and rolled back whole. Entries of release 0.1 keep their own limits.

Memory in which replicas differ is held but never charged. Calls share a small pool, and one at a time may outgrow it, so two can't each wait for the other's half. The cache gives way to it.

## Where no logical size would do

**Long strings.** `EXPIRE` rewrote a megabyte on a replica that had the string in one record, and 198 bytes on one that had chunks. Charging for the dearest would have refused the 400 `EXPIRE`s.
Instead a string above 32 KiB is now always in chunks, of 32 KiB if it was set whole. The block runs, and a node with 256 MiB peaked at 72 and 81 MiB in two runs.
A string of release 0.1 may still be one record, so it is charged whole until it changes. Its version tells, against the last that the partition gave out at level 0.

**The middle of a list.** What `LINSERT` moves depends on the list's exceptions, which differ between replicas, and a list's bytes are an estimate. Making them exact would have every `LTRIM` read what it removes,
and would not mend the lists that exist. I first kept the primary's guess (`a60760b`), and the trimmed list was still refused. Now a `Tx` moves 4 MiB at most in memory, and a job rewrites the rest, so nothing needs refusing.

**A full sorted set.** Refusing at the member that crosses the limit rolled its whole `ZADD` back, and left a set that was not full after all. A set now refuses growth if it was full when the call opened it.

## How it is checked

The twin test compares the meter's reading after every write, and not only the replies. That paid within the hour. A faster `SADD` for packed sets, written at the same time, went round the meter,
so a packed replica read 410 where a spread one read 34,327. Replies would have differed only at the limit.

It also showed a read being charged for keys that the check for overdue keys had opened, which depends on how far a replica has swept.

Twelve `SORT ... STORE`s at once, each holding most of the limit, took nodes with 160 MiB to 155, 156 and 161 MiB. The charges are estimates, and the collector's limit is soft, so the budget is kept closely but not strictly.

## Boards that don't fit together

**The problem.** With `--memory 1GiB` and two boards of 4.5 million, 100 clients added scores to both in one block each, and all 1,300 blocks timed out. The meter did refuse each, but only at the second board.
Preparing a block had loaded the missing board, which evicted the other, and running it loaded that one again. So each refusal cost two loads, on all three replicas.

**Options.** Loading nothing ahead is enough while all blocks name the boards in one order: the first stays in memory, and the meter stops each block before it loads the second. In mixed order they would still evict each other.
Charging a block's sets before it runs would decide logged entries differently from release 0.2. So the primary adds up the headers by the meter's own rule, and refuses before it logs. The meter remains the limit.
The sum counts only what is sure to be opened. `ZMPOP` or `ZINTER` may skip a key, so those only lose their loading ahead. Now 13,020 blocks got their answer, and none timed out.

**What is left.** The headers don't show a write that is still on its way, so a block right behind the `DEL` of one of its boards can be refused, and succeeds when repeated. A command of the wrong type counts as opening its key.
Separate updates to each of two such boards are [served from the disk](bugs/D93.md).

The primary's check counts every sorted set that a block names for more than its header. So it also refuses a block whose second board would not have been opened: one that is named by `MGET`, by `ZRANDMEMBER` with a count of 0, or beside a bad argument.
