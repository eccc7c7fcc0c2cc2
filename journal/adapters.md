# Adapters for stock clients

**Problem.** [A42](bugs/A42.md), [F1](bugs/F1.md) and the rest of [B35](bugs/B35.md) have one root: the client sent no request ID, or could not say what it had read. [F2](bugs/F2.md) needs the client's help too.
The recipes covered one command. They also built it by hand, so the Node ones ignored `keyPrefix` and put scores on another key.

**Decision.** An adapter takes each command after the library has applied its options, and hands the raw reply back for the library to convert. So no option that changes keys, arguments or replies needs code of its own.
Between the two it sends rounds: a prefix of one server's queue, judged and repeated as a whole. The logic exists once for each language. [A later page](adapter-calls.md) has the rules for whole calls, failures and waits.

| question | chosen | rejected |
| --- | --- | --- |
| Order behind a refusal | `TALLOW PIPELINE count`, which has an ordinary reply. One round at a time for each server and slot | `TALLOW AFTER` needs tagged replies, which no library can parse, and the gateway lacks it. One write at a time costs a commit for each. Packing a pipeline into `MULTI` makes one bad command abort the rest |
| A repeated read must not see a later write | As in the Go client: a brief read gets an ID, and a write waits for a longer one. `COMMAND` flags the brief ones `fast` | An ID for every read would store whole collections for ten minutes |
| `WATCH` | `WATCHTOKEN`, and `IFUNCHANGED` in the block. A repeat gets the stored reply, or fails the same guards as any attempt still on its way | The connection's own `WATCH` dies with it. Bare redis-py then raises `WatchError` for a block that may have run, and the usual loop runs it again |
| Routes | Node and Python fetch their own. go-redis's serve, with `ReloadState` | redis-py forgets nodes without slots. node-redis shares one discovery among all callers, with no timeout, so a silent node can hold it for ever |
| The caller's ID | The same for every write in its scope | Numbering the writes would make the program's own retry within that scope count twice |
| Which commands write | Those with a key that `COMMAND` does not flag `readonly`. Valkey gives `EVAL` neither that flag nor `write` | A list. Only the place of a movable key is a rule in the adapter, since `COMMAND GETKEYS` costs a round trip |

**Wrong guesses.**

- go-redis does not tell a hook which `Tx` calls it. The first version paired the hook's three constructors by counting calls. But go-redis also calls them singly, for one command, and the first test panicked. Two hooks now bracket the building of a chain.
- Its `TxPipeline` cannot carry `IFUNCHANGED`, which is queued but has no element in `EXEC`'s reply. So a block is sent as a plain pipeline, and its reply is replayed from memory.
- A block with keys on two nodes was redirected from one to the other until its timeout. It is now refused before it is sent.
- npm 10 ignores `::path:` in a git URL, hence the `package.json` at the root.
- The ioredis adapter made a system call for each command, which was the largest item in its profile. Corking the socket took pipelines from about 29,000 to 40,000 a second.
- An ID was read when a batch was sent, so one that was given to a queued command was ignored, and a batch of events that came twice counted twice. go-redis keeps a command's context private, so the adapter reads it by reflection.
- go-redis's full-duplex `AutoPipeliner` sends a command before its hooks run, so every write ran twice. No hook can stop that sending, so the adapter stood aside, and now [refuses it](bugs/N11.md).
- Rounds to a gateway passed the program's hooks a second time, and one that added a key prefix added two.
- A refusal of an ID's date stops no later command. So a write that was given a new date ran behind one under the caller's ID. It now fails. Ending the round at each such pair would cost a commit for each event.

**Cost.** `ZINCRBY`s a second on one board, bare and adapted, in cluster mode: the medians of three alternating runs.
The three nodes had their data on tmpfs, and shared a busy 32-core machine with the client, so repeats differed widely.

| library | one at a time | 64 callers | pipelines of 1,000 |
| --- | --- | --- | --- |
| go-redis | 6,200 and 4,600 | 17,700 and 17,600 | 143,000 and 119,000 |
| ioredis | 2,000 and 1,600 | 32,700 and 27,300 | 72,000 and 44,000 |
| node-redis | 3,000 and 2,300 | 50,500 and 45,600 | 128,000 and 73,000 |
| redis-py | 2,700 and 2,300 | | 42,000 and 39,000 |

Through the gateway, in the same runs and order (bare, adapted):

| library | one at a time | 64 callers | pipelines of 1,000 |
| --- | --- | --- | --- |
| go-redis | 2,800, 3,100 | 17,100, 18,700 | 93,000, 68,000 |
| ioredis | 2,500, 1,600 | 31,300, 24,200 | 68,000, 37,000 |
| node-redis | 2,600, 2,200 | 52,600, 41,200 | 81,000, 49,000 |
| redis-py | 2,200, 2,100 | | 57,000, 36,000 |

The load average was above 150, so these show only the rough size. In Node, a call that comes while a round is under way waits for it, which can add a round trip. That was not measured.

**What is left.** Each of the four bugs remains for a client without an adapter, for the reason on its own page. With one:

| bug | with an adapter | left, and why |
| --- | --- | --- |
| A42 | The pop is repeated under its ID until it is delivered | An outage that outlasts the caller's timeout ends in `UnknownError`. Its ID fetches the job for as long as IDs are kept. A process that dies with that ID loses the job, as it would just after receiving it |
| B35 | A pipeline that outlasts the library's timeout is repeated under the same IDs | Nothing counts twice |
| F1 | No command passes a refusal in its round, and the next round waits | Servers of release 0.2 lack `TALLOW PIPELINE`. A lost `OOM` leaves [one narrow gap](bugs/N2.md) |
| F2 | Walks go by partition | A walk that the program sends to each node itself, since nothing marks those calls as one walk |

A second reader found this table and the four pages' arguments sound, once the order behind a refused date had been mended. The argument for A42 shows that no server can close the gap, not that it can't be narrower.

The adapters do not send `DROPREPLY`.

**Tests.** `adapters/*_test.go`, `TestSessions`, `TestDeclaredPipelineFollowsARefusalThatHasLeft`, `TestNodeRecipesKeepToTheKeyPrefix`.
