# Commands: one table, and what running them like Valkey took

## The table and its handlers are separate packages

The Go client and the gateway need key positions and the write flag, and must not link Pebble. Handlers in the table's rows would have needed the store behind
interfaces, where the iterators and closures passed to it escape to the heap. So `command` holds the rows, and `handler` binds to them by name. A test fails
unless the two match one to one. We did not build the interface version.

The log carries an opcode and the arguments, not RESP: `ONCE 17-x ZINCRBY z 25 al` is 18 bytes. Parsing, encoding, decoding and applying `ONCE … ZINCRBY` allocate nothing per call, which tests assert.

## WATCH of an absent key

A key that exists is watched by its version. One that is absent at `WATCH` and at `EXEC` may have come and gone. `EXEC` is decided in apply, on every replica,
so what decides it must be replicated. Options, compared on paper only:

| option | why not |
| --- | --- |
| A registry of watchers on the primary, as in Valkey | Backups can't see it, and the gateway would have to pin a connection |
| A tombstone per deleted key | Unbounded, and every delete pays for it |
| One "last delete" version per partition | Any delete of a neighbour aborts the block, and watching an absent key is how profiles get created |
| **The last 32 departures per partition** | Chosen: 393 bytes at most, and it aborts needlessly only if a watch outlasts 32 of them |

Expired keys are swept at different moments on different replicas, so a departure is noted when a key *gains* an expiry, not when it goes.

## INCRBYFLOAT

0.1 and then 0.2 must give 0.3, which a double doesn't. Valkey adds in 80-bit floats and prints 17 decimals. `big.Float` with a 64-bit mantissa gave the same text
in every differential run, and doesn't depend on the processor. For the same reason `ZUNIONSTORE` rounds each weighted score before adding it, since Go may fuse the two steps on arm64.

## What the differential test found

Its generator reads the syntax column of the table, so every documented option is tried. In the first runs, 60,000 commands in each of four modes with three seeds, it found
two mistakes of ours: `SORT` took an empty string for 0, and `SINTERCARD` checked types before `LIMIT`.

We had assumed that Valkey agrees with itself. In 9.1.0 a negative `LIMIT` offset selects nothing from a small sorted set but something from a large one,
`-0` survives only in the large one, `LSET list 4611686018427387904 x` overwrites the head, and 5e22 prints as 49999999999999996000000. We kept the small encoding's answers and refuse the index.

## What the determinism test found

One log is applied to engines that differ in memory, encodings, restarts and whether they build replies. The default seed passed; three longer runs with other seeds all ended with different digests.
A score of `-0`, such as a zero times a negative weight, became 0 in a packed set but kept its sign in a large set's record on disk. Replies were equal, so only the digest showed it. Handlers now store 0.

## Commands that build a large result

Range reads stream: a million members took 977 pieces, 0.8 ms at worst. Unions, sorts and copies can't, because a write is one log entry. On a million members they held the core for
0.7 to 2.4 s, and their working memory is outside the budget. A write that exhausted memory would do so on all three replicas and at each replay,
so results are capped at 2²⁰ elements. The cap counts elements rather than bytes in memory, so that replicas agree. `COPY` is not capped.

Spreading such a command over several turns of the core, with its partition held meanwhile, would remove the stall for other partitions. It is not built.
