# Functions

`valkey-benchmark`'s default run ended in an error at `FUNCTION LOAD`, and some studios keep their Lua in libraries. A digest always means one text, so a stale cache of scripts does little harm. A function's name means other code after each deployment.

## Where a name is looked up

| option | for | against | |
| --- | --- | --- | --- |
| Caches that a change empties, as `SCRIPT FLUSH` does | No cost at a call | A paused process misses the news, and runs old code | not built |
| Every partition has the libraries | Short entries, and no call in flight can run old code | 4,096 copies; a change can stop halfway; a prepared block must not see one | not built |
| Every partition has the libraries' version, and refuses older calls | Caches are safe, and so are calls in flight | 4,096 writes for a change; refusals in the middle of pipelines; prepared blocks again | not built |
| Each call reads the libraries | Nothing to announce, so nothing can be missed | A round trip, and all calls depend on one partition | chosen |

All libraries are one value on the first shelf, changed by compare-and-swap. So two loads can't both take a function's name, and snapshots, moves and archives needed no change. The read names the version that the process has, and usually gets one integer back.
A read serves every command that had arrived when it began: the rest of its connection's input, and the other connections that were waiting. A block looks again at `EXEC`.

**What this leaves.** A call that was looked up before a change may be applied after the change's reply. The third option would close that, and remove the round trip.
Each change rewrites the whole value, so loading thousands of libraries one by one is quadratic.

## What the log carries

`FCALL` becomes `EVAL` of a text that has the function's name and the whole library. The engine, the coordinator and the gateway's interpreter run it as any script. A request ID knows that text by its first line, so a retry gets its reply after the library has changed. An unknown function is sent on too, with no code, for the same reason.

Valkey runs a library's top level once, and its variables last. Here replicas and replays must agree, so each call runs it again. Libraries have interpreters of their own, since one more field in `redis` would change what `pairs` gives to logged scripts.

## Speed

One `ZINCRBY` on one board, through a gateway, from 50 connections of `valkey-benchmark`. Three alternating runs of a few seconds, on a machine with a load of about 100, so only the ratios say anything.

| calls a second | `EVALSHA` | `FCALL` |
| --- | --- | --- |
| One at a time | 6,900, 7,300, 7,400 | 3,200, 3,600, 5,700 |
| Pipelines of 32 | 20,100, 26,800, 41,300 | 22,800, 26,100, 30,900 |

Large libraries were [timed later](bugs/functions-compiled-one-by-one.md). A gateway sends the library's text with each call, and the log has it compressed.

## Valkey's own tests

Through a gateway, 74 of the 90 cases of `unit/functions` that were run passed. Left out were those that need `DEBUG`, replicas, `maxmemory` or a server of their own, and seven about killing a function, its memory, or 10,000 libraries.
Of the 16 others, 8 expect a top level that lacks most of Lua, or other words for what it may not do, 7 other wording of an error, and one a description beyond the limit. One of the wordings has since been changed to Valkey's.
