# A client that writes a whole pipeline before it reads

**Problem.** redis-py sent an `INCR` and 20,000 pairs of an 8 KB `GET` and a 4 KB `SET`. At 64 MiB of unread replies the gateway stopped reading, and the client was still writing.
After 60 s the connection was closed, the pipeline was sent again, and the `INCR` counted twice.

| option | why not |
| --- | --- |
| Keep all replies, as Valkey does | Memory has no bound |
| Spool replies to a file | A gateway has no folder, and a disk only moves the bound |
| Close at once | That is what causes the resend |
| Refuse as soon as 64 MiB are unread | A client that has sent everything and reads slowly looks the same, and was served before |
| An ordinary refusal for each further command | Those pile up in turn |

**Chosen** (`conn/readahead.go`). Behind unread replies the connection keeps up to 64 MiB of input, within the budget. That serves the case above, and tells the slow reader, whose input ends, from the client that is stuck.
If still more comes and nothing has been read for 0.5 s, each further request only raises a count. The refusals are rendered as the client reads them.
They are `OOM`, which no stock client resends, and cover all partitions. A refused `MULTI`, `WATCH` or `SELECT` among them [takes its usual effect](refused-settings.md).

| pairs | before | after, on a busy machine |
| --- | --- | --- |
| 20,000 | Counted twice after 60 s | All replies after 6 s |
| 100,000 | Not run | `OOM` from command 18,495 on, after 11 s, and counted once |

Most of that time is redis-py's own.

**What went with it.** Input that is thrown away had counted as progress, so a client that only sent could hold a stop for 400 s. It no longer counts.
Reading ahead also lets a full connection see its callers pause, which narrows [D32](bugs/D32.md). It did nothing for [A61](bugs/A61.md), but refusing what has no memory did.

**Tests.** `server/readahead_test.go`.
