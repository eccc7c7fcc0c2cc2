# The Go client and the gateway

Figures are single runs on a shared 32-core machine with a load average of 20 to 35, and three nodes on loopback.

## A quiet primary: ask, don't resend

A paused or cut-off primary sends no reset, so the client must act on silence. Only the last of these was built.

| option | why not |
| --- | --- |
| Close the connection and resend to a backup | Silence is also what overload looks like. 3,000 clients would reconnect and send everything twice |
| `PING` the primary | One that is cut off from its peers still answers |
| Poll for routes | Adds the polling interval to the gap, and loads nodes in mid-failover |
| Send a backup a cheap read of the partition | Chosen. The backup holds it during the failover, then serves it or names the primary. Nothing is resent unless the primary has changed |

A client sends one such probe per 25 ms at most. A throw-away program drove 3,000 clients at 20,000 `ZINCRBY` a second on a one-member board:

| fault | longest request | errors | counted | probes | route fetches |
| --- | --- | --- | --- | --- | --- |
| primary paused | 327 ms | 0 | 80,000 of 80,000 | 5,628 | 3,608 |
| primary killed | 169 ms | 0 | 80,000 of 80,000 | 0 | 4,787 |

## Idle connections

3,000 clients and 200 nodes make 600,000 connections, nearly all idle at any moment. So a connection has a goroutine and a pooled buffer only while
it has something to write or is owed a reply. The 3,000 clients above, connected and idle, had no goroutines and 54 KB of heap each; 48 KiB of that is the routes of 4,096 partitions.
The price: a closed idle connection is found only by the next request. With a request ID that costs a retry. Without one, the write gets `UNKNOWN`.

## Order across retries

The first rule was: keep a partition's requests on one connection, and after a refusal wait for the rest and resend all in order. It was wrong three times.

1. A seeded test against flaky nodes found swaps. A node refused one write and ran the next, whose reply was lost, so the resend ran the first one second.
   Now a refused write that is followed by a doubtful one fails.
2. The rule applied to every asynchronous call, and a full benchmark run with a killed primary showed two `TRYAGAIN` errors on reads.
   A backup can redirect one request and, once it suspects the primary, hold and serve the next. Overlapping calls have no order to keep, so only streams are strict now.
   A stream avoids the error too: it sends singly to a node that has yet to serve it, and repeats a read that passed a refused request.
3. Sending singly left held-back writes marked as lost from the round before, which failed the write ahead of them. The kill test on a real cluster caught it. The marks are now cleared each round.

One case remained: the refusal itself is lost with the connection, and the next write ran. No client can see that. A test on real processes
(`TestStreamKeepsItsOrderWhenARefusalIsLost`) moved a partition away and back between two pushes, dropped both replies, and got `[second first]`. So the node now decides.

| option | why not |
| --- | --- |
| Refuse the partition until the client sends an acknowledgement | Streams share a connection. One would acknowledge while another's refusal was still on its way |
| Count refusals, and have each request say how many the client has read | Each refused follower is a new refusal, so busy streams could keep each other refused |
| For plain clients, keep refusing for some milliseconds | Two nodes would send a client back and forth, and go-redis gives up after three redirects |
| Each pipelined request names the first unanswered one of its stream | Chosen. The first of a run is never refused for another's sake, so there is always progress. It costs about 35 bytes, and only behind an unanswered request to the same partition |

That made the three repairs above needless, and they are gone: a stream no longer fails an overtaken write, or sends singly after a refusal.
For a plain connection the node infers the same number from the replies that it has not yet sent.

## The gateway

RESP2 can't be derived from RESP3 without knowing the command, since pairs flatten and there are two nulls. So the gateway has clients in each protocol and passes replies through.
It reaches about a third of the pipelined rate of going direct. A profile of pipelined `GET` on 4 cores had 30% in system calls and 16% in mutexes.
One client for all connections, against four, gave 136,000 against 287,000 pipelined `GET` a second, but 25,000 against 19,000 plain `SET`. That is too noisy to settle; four stayed.

## Stock clients

The failover test first took over a minute with go-redis, and 5.7 s with node-redis. Both causes are in the libraries' sources (9.24.0 and 6.4.0).

| library | cause | longest call now, three runs |
| --- | --- | --- |
| go-redis | It reloads routes after five refused dials 100 ms apart, but only with its own dialer, and the test had set `Dialer`. Otherwise it waits for `MOVED` or its 60 s reload | 0.52, 0.98, 1.04 s |
| node-redis | It looks for new routes only after 5 s of reconnecting, unless `topologyRefreshOnReconnectionAttemptStrategy` says otherwise | 0.18, 0.38, 0.39 s |

What `CLUSTER SLOTS` or `SHARDS` say can't help: neither library asks in that time, and both send writes only to the one primary of a slot. Live nodes could force a reload by
answering a harmless command with a false `MOVED` to themselves. That was not built: it would reorder a pipelining client's commands, and at 200 nodes every client would reload many times.

## The driver and its public face

The gateway used the public client, which had grown six methods that no other program could call. Connections, queues and routing are now `internal/client/driver`.

Aliases for all types would have taken no code, but `go doc` shows neither the methods nor the fields of an alias, and it is the client's reference. So `client` has types of its own that forward.
Only `Error` and `UnknownError` are aliases, since converting those would not reach an error that is wrapped. The driver takes a `Receiver` in place of a function, so that forwarding a callback allocates nothing.
