# Naming the command that held a board

A `SORT` held a board for 4 s, and nothing said so (issue 45). One design of each part was built; the others were rejected by reasoning.

## What is timed

| option | verdict |
| --- | --- |
| From reading to answering, which connections already measure | At 100,000 updates a second, 400,000 waiters would push the `SORT` out of 128 entries |
| The core's time in the call's slices | A long call gets one slice a turn, and may wait for the disk, yet keeps its partition throughout |
| **From the first slice to the last** | It is what the others waited for. The slices are timed already, so it costs no reading of the clock |

The core only stores that time in the request. The connection's loop compares it, and decodes at most 32 arguments of a slow one, so a call of a million costs no more to log.
With 8 clients updating a board of 600,000, a `SORT` of 524 ms was the newest entry.

## Who sent it

A gateway shares its connections to nodes among its clients.

| option | verdict |
| --- | --- |
| The gateway keeps its own log | Nodes do not know the gateways, and a gateway sees only waits |
| The node asks afterwards whose tag that was | Free for fast calls. But a gateway gives a request up after 4 s, which is the case that matters, and the answer races the operator's `SLOWLOG GET` |
| The sender goes only with commands that seem costly | `ZRANGE` is both the hot read and a costly one |
| **`TALLOW FROM` whenever the sender changes** | About 55 bytes and no reply. It is repeated with each resend |

A node of release 0.2 would answer it and upset the tags, so a connection first uses a form with a reply.

Clients such as go-redis parse an entry's fields by position, and Valkey's own tests want six. So the user follows the client's name, and is left out for the default user.

## Cost

`valkey-benchmark -c 100 -n 400000 -r 100000 zincrby board 1 p__rand_int__`, through the gateway of `tallow dev` on 12 cores of a busy machine. Without pipelines, nearly every request has a new sender.

| alternate runs | updates a second | gateway's µs each | nodes' µs each |
| --- | --- | --- | --- |
| Before | 33,500, 40,400, 50,400 | 43, 39, 30 | 77, 67, 52 |
| With senders, counters and the log | 34,700, 43,300, 52,000 | 40, 36, 31 | 70, 62, 52 |

The machine's drift is far larger than any cost. A node at its full rate on 16 socket threads was not timed; each loop has counters of its own.

## Settings

The map would keep a threshold for good, but `CONFIG SET` would then need the controllers during the very trouble that is being examined. Valkey forgets it at a restart too.
So each setting has a date, travels with every survey, and is fetched from two peers at a start and once a minute.

## A silent node

A node that did not answer within a second was left out with no sign, and it is the likeliest to have the entry that is wanted. An error would hide the other nodes' entries during that trouble, and the reply has no field for a warning.
So `GET` begins with an entry that names such nodes, `LEN` counts that entry, and `RESET` gives an error. A gateway's `INFO` keeps its last whole figures. A node that is down is not asked, or its entry would head the log until it was removed.

## What the first look showed

`tallow top` gave an idle cluster a read p99 of 1 s. Each gateway's poll for users was counted in `tallow_request_seconds` as a read. `TALLOW` is now left out of it.

## A gateway's INFO

ioredis sends `INFO` on every connection, so asking 200 nodes each time would turn a wave of reconnections into a flood. Callers share one survey, whose result lasts longer the more nodes there are.
