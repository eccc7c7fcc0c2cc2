# Expiry of hash fields

## The problem

A key expires by comparing one number in its header with the partition's time. Fields are harder, for four reasons:

- `HLEN`, `EXISTS`, random picks and the meter all use the header's count and size, and must agree on every replica.
- A hash may be larger than memory, and millions of its fields may expire in one millisecond.
- A field's record is its bare value, with no room for a mark.
- A plain read cannot change anything, and backups skip reads even when those are logged.

## Options

Only the last was built. The others were ruled out on paper, so they have no timings.

| option | why not |
| --- | --- |
| The primary logs the deletions, as Valkey does | Until it has, `HLEN` counts dead fields and an emptied hash exists. A mass expiry floods the log and the archive, and a full disk would stop it |
| Each write first deletes all that is due | One `HSET` after a mass expiry would change millions of records in one transaction |
| The expiry precedes the value | The first `HEXPIRE` would rewrite the whole hash, and each later one its value |
| A stream's B+ tree as the index | It rewrites a 2 KiB page for each change, and the sweep, which may not wait for the disk on the core, would need its pages loaded |
| A total for each millisecond | It would settle a mass expiry at once. But a snapshot comes in the order of names, so staging would hold all totals in memory |
| **Settle on opening, and reclaim at leisure** | Chosen |

## The design

A field is absent once the partition's time has reached its expiry. Opening the hash *settles* it: a scan of the index by time, from the header's
next expiry to now, corrects the count and the size. A logged call saves that, so each field is counted once. The records stay, hidden, until each replica's own sweep
takes them, 1,024 in a step. Nothing is logged for that, and a snapshot shows none of it.

A small hash keeps its expiries in its header. A hash with none has a nil pointer there, and its records are as before.

## What was harder than it looked

- **The last field.** The store has no backward scan, so the header's latest expiry is only a bound once that field is deleted. `SCAN` and `KEYS` then probe the index.
  `RANDOMKEY`'s search after a mass expiry did not, until [L11](bugs/L11.md).
- **Random picks** go by rank, and the index of ranks counts hidden records. Drawing again would differ between replicas, so each rank is moved up past the hidden ones. If they are many, the hash is walked.
- **A lock stops time.** A later round of a block across slots runs at the first round's time, and may set an expiry below the one to which the hash was settled. That would bring hidden fields back, so it reclaims those first.
- **Versions.** An expiry is no entry, and any version made up for it could be that of the next write. So `VERSION` at first stayed, and `WATCH` mixes in the count of fields that have an expiry, which only falls between writes. [L11](bugs/L11.md) sets versions aside instead.
- **`restore --match`** builds a large key under a draft name, and takes a missing draft for a repeated batch. A draft whose fields had all expired would vanish, so it holds one lasting field until it is complete.

Snapshots had general "sections" in reserve for this. One number for each element was enough, so they are gone.

## Measurements

One run on a busy machine, with three nodes, 64 callers, and a single Valkey 9.1 that syncs each write. Rates are thousands a second, and another run moved some by half.

| | Valkey | node | gateway | Go client |
| --- | --- | --- | --- | --- |
| `SET`, for scale | 37 | 47 | 51 | 22 |
| `HSETEX`, 8 fields | 29 | 39 | 38 | 14 |
| `HSETEX`, 200,000 fields | 28 | 31 | 23 | 15 |
| `HTTL`, the same | 94 | 84 | 95 | 50 |
| `HGET` while some field expires in every millisecond | 82 | 43 | 30 | 15 |

The last row is the price of never showing a field again: a read that finds any field of its hash overdue goes through the log. A backup sends it to the primary.

With 256 MiB for each node, a bulk load with expiries took 2.6 times as long as one without. When 460,000 fields expired in one millisecond, the longest wait was 0.3 s.

## Reads after a mass expiry

A tester let all but one of a million fields expire. The hash then counted as small, so `HGETALL`, `HSCAN` and `HRANDFIELD` walked it inside their call, past every hidden record.
On a crowded machine each held the partition for 1.2 to 3.4 s, and a write to another key was refused.

| option | |
| --- | --- |
| A list of the surviving names in memory | Not built. It would make the reads quick, but every write and rollback would have to keep it true |
| A quicker sweep | Not built. It would only shorten the time in which the trouble can be met |
| **Walk outside the call** | Chosen. With over 4,096 hidden fields, `HGETALL` and `HRANDFIELD` return a view, and a page of `HSCAN` ends after that many |

Replicas differ in how far they have swept, so only a reply that no other replica builds may do this. A view yields picks in the hash's order, which rules out a negative count.

Beside that run, the new `HGETALL` and `HRANDFIELD` still took 1.2 to 2.6 s, but the other key's longest wait was 0.09 to 0.17 s. A page of `HSCAN` held it for 0.1 to 0.5 s. The load average was about 400.
