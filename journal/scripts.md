# Lua scripts

Locks, rate limits and job queues all need `EVAL`. Every replica applies each entry by itself, so a script must give the same result everywhere, and a limit must stop it at the same point everywhere.

## What the log carries

| option | for | against | |
| --- | --- | --- | --- |
| The script's effects | Only the primary runs it | The primary must run it before the commit | not built |
| The digest, with a table of scripts in each partition | Short entries | Snapshots, replays and prepared blocks all depend on that table | not built |
| The script, compressed, in each entry | An entry depends on nothing | BullMQ's 40 KB `moveToFinished` deflates to 9 KB, and its 26 KB `addStandardJob` to 5.5 KB | chosen |

A 20 KB script runs at a fifth of Valkey's rate, which is the worst gap left. In a profile of the primary, the interpreter had 21%, mostly to make 40 closures, and the collector 16%. Digests in the log are the next thing to try.

The identity of a call leaves the text out, so a retry may be `EVAL` or `EVALSHA`, and gets its stored reply even from a node that lacks the script.

## How a loaded script is known everywhere

Writing it to all 4,096 partitions would take 120 MB for one of 30 KB, and the controllers must stay off the data path. So it lies on one of 32 shelves, each in a partition's state, and a process that lacks a script pauses that connection while it asks.
Nodes ask over the peer port, since a node need have no authority for the others' client certificates. At first only gateways shelved what `EVAL` sent. But the adapter for ioredis sends a text once for all nodes, so nodes do too.

## Guarding gopher-lua

| fault | how it was found | cure |
| --- | --- | --- |
| `t[40000001]=true` fills the gap; tables can't be read-only or metered | reading | Tables are userdata of our own, behind one metatable. So the libraries are ours too |
| `pcall` swallows Go's panics, and an error detaches the closures of outer frames from their variables | reading | Each protected call has a thread, and only Lua's errors are recovered |
| `a,b=b,a`, `a=(f(a))` on the last parameter, `local f=function() f() end`, and `break` past a closure compile wrongly | reading | Rewriting the tree |
| A jump back to a jump goes astray, as in a loop that starts with `if false` | 3 of 3,000 shallow random scripts | A loop's body starts with a variable |
| The same, through a constant deep in a `while` condition | 2 of 20,000, after a cure for the leftmost constant alone | The condition moves into the body |
| Each run makes an `arg` table: 5 µs and 2.8 KB for `return 1` | a profile | A flag is cleared. A one-line update takes 1.4 µs |
| Go's `exp` and `log` may differ by processor in the last bit | reasoning; not seen | Series in double-double arithmetic |

The last run of 100,000 random scripts matched Valkey 9.1. The grammars avoid three known differences: `%+.0d` of 0, an escape above 255, and the error for a negative offset in `struct.unpack`.
So little of the virtual machine is left in use that an evaluator of our own might be no longer, and quicker. That was not tried.

Counting all allocations would refuse `s=s..x` in a loop, which holds 200 KB and allocates 2 GB. So a census of what the script can reach runs whenever it has allocated half as much again, and only the high-water mark is charged.

## Speed

Score updates a second on one board of a million, in pipelines of 32. The first two rows had a disk, and the last tmpfs.

| | go-redis | Go client | gateway | share of the plain rate |
| --- | ---: | ---: | ---: | --- |
| At first | 33,000 | 35,000 | 25,000 | 0.12 to 0.15 |
| Scripts pass each other, and are prefetched for | 173,000 | 145,000 | 111,000 | 0.45 to 0.57 |
| The same | 170,000 | 151,000 | 124,000 | 0.52 to 0.61 |

One more run, on a disk that a whole test suite was using, gave only 11,000 to 22,000 for that row, beside 124,000 to 141,000 plain. Its cause was not established.

The guess was that the interpreter would be the cost. It was order: a write waits for the reply of any earlier command that returns data, so each script took a commit of its own.
With `valkey-benchmark`, letting scripts pass each other gave 39,000 to 115,000 by itself, beside 260,000 plain. A script could then run behind one that a limit had stopped ([L12](bugs/L12.md)). Plain writes still wait.
The rest was cache misses in the tree, which a plain update has prefetched. The engine now notes which arguments a script last used as member and amount. That was not timed by itself.

## Runaways

`BenchmarkRunaways` has 54. On a loaded machine, writes to another partition of the same node waited 2 to 12 ms in the median meanwhile, and up to 120 ms beside a script that filled 256 MiB with tables.
Two runs of `s=s..s` stalled them for 200 and 250 ms, and in one the script got another error than `OOM`, whose text was not kept. The suspect was `slices.Grow`, which can't be preempted, and large buffers now grow in pieces.
But later runs showed no such stall with either version, so that is not proven.

## Valkey's own tests

Through the gateway, 184 of the 224 cases of `unit/scripting` pass, leaving out functions and those tagged for `DEBUG`, replication, `maxmemory` or a server of their own.
Of the others, 22 need `CONFIG SET` or `RESETSTAT`, 8 streams and 2 users. The last 8 are [listed differences](../docs/commands.md#lua): `WAIT`, `string.dump`, `SORT` across slots and a quoted shebang.
